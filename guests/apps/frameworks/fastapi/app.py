"""A carrier's parcels, on FastAPI with models and a dependency."""

from datetime import date, timedelta
from typing import Annotated

from fastapi import Depends, FastAPI, Header, Query
from pydantic import BaseModel, Field

app = FastAPI()


class Parcel(BaseModel):
    town: str = Field(min_length=2)
    grams: int = Field(gt=0)
    due: date


PARCELS = [
    Parcel(town=f"Town {it % 7}", grams=it + 1, due=date(2030, 1, 1) + timedelta(it))
    for it in range(100)
]


def sender(x_sender: Annotated[str, Header()]) -> str:
    return x_sender.title()


@app.get("/parcels")
async def search(town: str, limit: Annotated[int, Query(le=50)] = 10) -> list[Parcel]:
    return [it for it in PARCELS if it.town == town][:limit]


@app.post("/parcels", status_code=201)
def send(parcel: Parcel, name: Annotated[str, Depends(sender)]) -> dict[str, object]:
    return {"parcel": parcel, "sender": name}
