"""Loads from a folder or from Hugging Face, with errors of one line."""

from typing import Any

from ..errors import Error


def fetch(kind: Any, name: str, **options: Any) -> Any:
    """Loads something of a model's, from a folder or the hub. It never runs code that comes with the model."""
    try:
        return kind.from_pretrained(name, trust_remote_code=False, **options)
    except Exception as error:  # each format, quantiser and proxy has its own
        raise Error(f"cannot load {name}, as a folder or from Hugging Face: {first_line(error)}") from error


def first_line(error: Exception) -> str:
    return str(error).strip().partition("\n")[0] or repr(error)
