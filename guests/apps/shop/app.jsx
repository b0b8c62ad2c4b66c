// A shop whose pages Preact renders.

import { renderToString } from "preact-render-to-string";

const PER_PAGE = 40;
const products = Array.from({ length: 200 }, (_, id) => ({
  id,
  title: `Kettle no. ${id} <steel> & glass`,
  cents: 499 + ((id * 6151) % 8000),
  rating: 1 + (id % 5),
  labels: ["new", "local", "reduced"].slice(id % 3),
}));

/** @param {(typeof products)[0]} product */
const Product = ({ id, title, cents, rating, labels }) => (
  <li class="product" data-id={id}>
    <a href={`/products/${id}`}>
      <img src={`/photos/${id}.webp`} alt={title} />
      <h2>{title}</h2>
    </a>
    <p class="price">{(cents / 100).toFixed(2)} €</p>
    <span style={{ width: `${rating * 20}%` }} aria-label={`${rating} stars`} />
    <ul>{labels.map((label) => <li key={label} class={label}>{label}</li>)}</ul>
  </li>
);

/**
 * @param {string} heading
 * @param {typeof products} shown
 */
function page(heading, shown) {
  const html = (
    <html lang="en">
      <head><title>{heading}</title></head>
      <body>
        <nav>{["products", "search", "cart"].map((it) => <a key={it} href={`/${it}`}>{it}</a>)}</nav>
        <ul>{shown.map((it) => <Product key={it.id} {...it} />)}</ul>
      </body>
    </html>
  );
  const headers = { "content-type": "text/html; charset=utf-8" };
  return new Response(`<!doctype html>${renderToString(html)}`, { status: shown.length ? 200 : 404, headers });
}

export default {
  /** @param {Request} request */
  fetch(request) {
    const { pathname, searchParams } = new URL(request.url);
    if (pathname === "/products") {
      const first = PER_PAGE * Number(searchParams.get("page"));
      return page("Products", products.slice(first, first + PER_PAGE));
    }
    if (pathname === "/search") {
      const words = searchParams.get("q") ?? "";
      return page(words, products.filter((it) => it.title.includes(words)).slice(0, PER_PAGE));
    }
    return page("Product", products.filter((it) => pathname === `/products/${it.id}`));
  },
};
