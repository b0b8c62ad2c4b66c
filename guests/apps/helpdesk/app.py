"""A help desk's tickets, on Flask."""

from flask import Flask, abort, request

app = Flask(__name__)

TICKETS = [
    {"id": number, "subject": f"Kettle {number} leaks", "open": number % 3 > 0}
    for number in range(100)
]
PAGE = app.jinja_env.from_string(
    "<h1>{{ subject }}</h1><p>{% if open %}Open{% else %}Closed{% endif %}"
)


@app.get("/tickets")
def search() -> list[dict[str, object]]:
    words = request.args.get("q", "")
    return [it for it in TICKETS if it["open"] and words in str(it["subject"])][:10]


@app.get("/tickets/<int:number>")
def show(number: int) -> str:
    return PAGE.render(TICKETS[number]) if number < len(TICKETS) else abort(404)


@app.post("/tickets")
def create() -> tuple[dict[str, object], int]:
    return {"id": len(TICKETS), "subject": request.form["subject"]}, 201
