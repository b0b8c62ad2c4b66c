// Answers every call with its `greeting` variable.

export default {
  /** @type {Service["fetch"]} */
  fetch(_request, env) {
    return new Response(`${env.greeting}\n`);
  },
};
