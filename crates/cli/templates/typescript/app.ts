// Answers every call with its `greeting` variable.

export default {
  fetch(_request, env) {
    return new Response(`${env.greeting}\n`);
  },
} satisfies Service;
