"""Has only FastAPI in common with the apps that are measured."""

from fastapi import FastAPI

app = FastAPI()


@app.get("/")
async def greet() -> str:
    return "Hello"
