"""Holds the arguments of a public function to its annotations, before any becomes a path or an option."""

import inspect
import numbers
import os
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import wraps
from types import NoneType, UnionType
from typing import Any, Literal, ParamSpec, TypeVar, Union, get_args, get_origin

import numpy as np

from nearjoin._iceberg.places import IcebergTable
from nearjoin._iceberg.places import is_table as is_iceberg_table

Parameters = ParamSpec("Parameters")
Returned = TypeVar("Returned")

WIDER_TYPES: dict[type, type] = {int: numbers.Integral, float: numbers.Real}  # These include NumPy's.


def checked(function: Callable[Parameters, Returned]) -> Callable[Parameters, Returned]:
    parameters = inspect.signature(function).parameters
    kinds = {name: parameter.annotation for name, parameter in parameters.items()}
    for options in get_args(kinds.pop("options", None)):
        kinds |= options.__annotations__

    @wraps(function)
    def call(*positional: Parameters.args, **keywords: Parameters.kwargs) -> Returned:
        inspect.signature(function).bind(*positional, **keywords)
        for name, value in [*zip(parameters, positional, strict=False), *keywords.items()]:
            if name not in kinds:
                raise TypeError(f"unexpected keyword argument {name!r}")
            if not _fits(value, kinds[name]):
                raise TypeError(f"{name} must be {_describe(kinds[name])}, not {_describe_value(value)}")
        return function(*positional, **keywords)

    return call


def _fits(value: Any, kind: Any) -> bool:
    origin, parts = get_origin(kind) or kind, get_args(kind)
    if origin in (Union, UnionType):
        # Other libraries' tables have no type in common, so the code that reads one checks it.
        is_table = any(getattr(part, "_is_protocol", False) and part is not IcebergTable for part in parts)
        return is_table or any(_fits(value, part) for part in parts)
    if isinstance(value, bool | np.bool_):
        return origin is bool
    if origin is Literal:  # The program names the choices, where there are several.
        return isinstance(value, str) and (len(parts) > 1 or value in parts)
    if origin is IcebergTable:
        return is_iceberg_table(value)
    if origin is os.PathLike:
        return isinstance(value, os.PathLike) and isinstance(os.fspath(value), str)
    if origin is Mapping:
        return isinstance(value, Mapping) and all(all(map(_fits, pair, parts)) for pair in value.items())
    if origin is Sequence:  # Such as a frame's columns, or a dict's keys.
        is_flat = isinstance(value, Collection) and getattr(value, "ndim", 1) == 1
        is_list = is_flat and not isinstance(value, str | bytes | Mapping)
        return is_list and all(_fits(item, parts[0]) for item in value)
    return isinstance(value, WIDER_TYPES.get(origin, origin))


def _describe(kind: Any) -> str:
    origin, parts = get_origin(kind) or kind, get_args(kind)
    if origin in (Union, UnionType, Literal):
        return " | ".join(map(repr if origin is Literal else _describe, parts))
    name = "None" if origin is NoneType else str(origin.__name__)
    return f"{name}[{', '.join(map(_describe, parts))}]" if parts else name


def _describe_value(value: object) -> str:
    return f"{value!r:.80}" if isinstance(value, list | tuple | dict) else type(value).__name__
