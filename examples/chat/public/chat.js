// The page's address may give `?room=` and `name=`.

const asked = new URLSearchParams(location.search);
const room = asked.get("room") ?? "lobby";
const name = asked.get("name") ?? `guest-${Math.floor(Math.random() * 1000)}`;
const [status, lines, form, input, button] = ["output", "ol", "form", "input", "button"].map(
  (tag) => /** @type {HTMLInputElement} */ (document.querySelector(tag)),
);

/** @param {{ name: string, kind: string, text: string }} event */
function show({ name, kind, text }) {
  const line = lines.appendChild(document.createElement("li"));
  line.className = kind;
  line.textContent = kind === "said" ? `${name}: ${text}` : `${name} ${kind}`;
  line.scrollIntoView();
}

function connect() {
  const url = `${location.origin.replace("http", "ws")}/rooms/${encodeURIComponent(room)}?name=${encodeURIComponent(name)}`;
  const socket = new WebSocket(url);
  socket.onopen = () => {
    status.value = `You are ${name}, in ${room}.`;
    button.disabled = false;
  };
  socket.onmessage = ({ data }) => show(JSON.parse(data));
  // A close is how a node says that messages may have been missed. The pause is random, so that clients spread out.
  socket.onclose = () => {
    status.value = "Connecting again…";
    button.disabled = true;
    setTimeout(connect, 500 + Math.random() * 2500);
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    socket.send(input.value);
    input.value = "";
  };
}

connect();
