"""Flask with SQLAlchemy, sessions and passwords, in the PostgreSQL of `DATABASE_URL`."""

import os
from datetime import UTC, datetime
from decimal import Decimal

from flask import Flask, abort, render_template_string, request, session
from flask_sqlalchemy import SQLAlchemy
from sqlalchemy import JSON, DateTime, Enum, ForeignKey, create_engine, func, select
from sqlalchemy.orm import Mapped, mapped_column, relationship
from werkzeug.security import check_password_hash, generate_password_hash

PAGE = "{% for it in loans %}{{ it.title }} {{ it.fee }} {{ it.tags }} {{ it.due }}; {% endfor %}{{ total }}"
database = SQLAlchemy()


class Reader(database.Model):  # type: ignore[name-defined]
    name: Mapped[str] = mapped_column(primary_key=True)
    password: Mapped[str]
    role: Mapped[str | None] = mapped_column(Enum("guest", "member", name="role"))
    loans: Mapped[list["Loan"]] = relationship(order_by="Loan.id")


class Loan(database.Model):  # type: ignore[name-defined]
    id: Mapped[int] = mapped_column(primary_key=True)
    reader: Mapped[str] = mapped_column(ForeignKey("reader.name"))
    title: Mapped[str]
    fee: Mapped[Decimal]
    tags: Mapped[list[int]] = mapped_column(JSON)
    due: Mapped[datetime] = mapped_column(DateTime(timezone=True))


def create_app() -> Flask:
    app = Flask(__name__)
    app.secret_key = os.environ["SECRET_KEY"]
    app.config["SQLALCHEMY_DATABASE_URI"] = os.environ["DATABASE_URL"]
    database.init_app(app)
    with app.app_context():
        database.create_all()

    @app.get("/readers")
    def readers() -> str:
        return str(Reader.query.count())

    @app.get("/raw")
    def raw() -> str:
        cursor = database.engine.raw_connection().cursor()
        cursor.execute("SELECT count(*) FROM reader")
        return str(cursor.fetchone()[0])

    @app.get("/other_engine")
    def other_engine() -> str:
        with create_engine(os.environ["DATABASE_URL"]).connect() as connection:
            return str(connection.scalar(select(func.count(Reader.name))))

    @app.get("/drop")
    def drop() -> str:
        database.drop_all()
        return "done"

    @app.get("/set_up")
    def set_up() -> str:
        due = datetime(2031, 4, 5, tzinfo=UTC)
        loans = [
            Loan(title=it, fee=Decimal("0.10"), tags=[1], due=due)
            for it in ["<é>", "b"]
        ]
        database.session.add(
            Reader(name="a", password=generate_password_hash("right"), loans=loans)
        )
        database.session.commit()
        return "done"

    @app.get("/sign_in")
    def sign_in() -> str:
        if not check_password_hash(
            database.get_or_404(Reader, "a").password, request.args["password"]
        ):
            abort(403)
        session["reader"] = "a"
        return "welcome"

    @app.get("/loans")
    def loans() -> str:
        reader = database.get_or_404(Reader, session.get("reader", ""))
        total = database.session.scalar(select(func.sum(Loan.fee)))
        return str(render_template_string(PAGE, loans=reader.loans, total=total))

    return app
