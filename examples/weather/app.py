"""A Flask app that asks another server for a forecast, and remembers the visitor's city."""

import os

import requests
from flask import Flask, Response, abort, make_response, render_template, request

app = Flask(__name__)

# Otherwise each call would compile the template that it uses.
for name in app.jinja_env.list_templates():
    app.jinja_env.get_template(name)


@app.get("/")
def ask() -> str:
    return render_template("page.html", city=request.cookies.get("city", ""))


@app.post("/")
def tell() -> Response:
    city = request.form["city"]
    try:
        answer = requests.post(
            os.environ["forecast_url"], json={"city": city}, timeout=20
        )
        answer.raise_for_status()
    except requests.RequestException as error:
        abort(502, f"There is no forecast: {error}")
    page = make_response(
        render_template("page.html", city=city, forecast=answer.json())
    )
    page.set_cookie("city", city)
    return page
