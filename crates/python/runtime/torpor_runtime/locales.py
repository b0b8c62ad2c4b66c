"""Refuses all locales but C. WASI's C library takes any name, and then changes nothing."""

from typing import Any

KNOWN = {"", "c", "posix", "c.utf8"}


def adapt(locale: Any) -> None:
    plain = locale._setlocale

    def checked(category: int, name: str | None = None, /) -> Any:
        # The name for all categories lists that of each.
        if not KNOWN.issuperset((name or "").lower().replace("-", "").split(";")):
            raise locale.Error(
                f"unsupported locale setting: there is only C, not {name}"
            )
        return plain(category, name)

    locale._setlocale = checked
