"""What the server has answered to one statement."""

from typing import Any, NamedTuple

from .pq import pq, read, text

NUMERIC = 1700
HEADER_BYTES = 4


class Fields(NamedTuple):
    name: str | None = None
    type_code: int | None = None
    display_size: int | None = None
    internal_size: int | None = None
    precision: int | None = None
    scale: int | None = None
    null_ok: bool | None = None


class Column(Fields):
    table_oid: int | None = None
    table_column: int | None = None


class Result:
    def __init__(self, address: int) -> None:
        self.address, self.status = address, pq.resultStatus(address)
        self.rows, self.width = pq.ntuples(address), pq.nfields(address)

    def __del__(self) -> None:
        pq.clear(self.address)

    def changed_rows(self) -> int:
        return int(text(pq.cmdTuples(self.address)) or -1)

    def column(self, at: int, codec: str) -> Column:
        kind, size = (
            pq.ftype(self.address, at) & 0xFFFF_FFFF,
            pq.fsize(self.address, at),
        )
        modifier = pq.fmod(self.address, at)
        modifier -= HEADER_BYTES * (modifier > 0)
        digits: Any = (None, None)
        if kind == NUMERIC:
            digits = modifier >> 16 & 0xFFFF, modifier & 0xFFFF
        if size == -1:
            size = modifier >> 16 if kind == NUMERIC else modifier
        column = Column(
            text(pq.fname(self.address, at), codec), kind, None, size, *digits
        )
        column.table_oid = pq.ftable(self.address, at) & 0xFFFF_FFFF or None
        column.table_column = pq.ftablecol(self.address, at) or None
        return column

    def value(self, row: int, at: int) -> bytes | None:
        data = read(pq.getvalue(self.address, row, at))
        return data if data or not pq.getisnull(self.address, row, at) else None
