"""Seeded tables with columns of many types, and seeded conditions on their pairs, as SQL and as Python."""

import datetime
import operator
from decimal import Decimal
from fractions import Fraction

import numpy as np
import pyarrow as pa
from oracle import make_table

DAY, HOUR = datetime.timedelta(days=1), datetime.timedelta(hours=1)
START = datetime.datetime(2027, 1, 1)
# Each column's type and its few values, so that equal ones are common.
COLUMNS = {
    "small": (pa.int8(), [-128, -1, 0, 1, 2, 3, 127]),
    "big": (pa.int64(), [-(2**53) - 1, 0, 2, 3, 2**53, 2**53 + 1]),
    "unsigned": (pa.uint64(), [0, 1, 3, 2**53 + 1, 2**64 - 1]),
    "price": (pa.decimal128(9, 2), [Decimal(text) for text in ("-1", "0", "0.5", "1.5", "2", "3")]),
    "real": (pa.float64(), [-np.inf, -0.0, 0.0, 0.5, 1.0, 2.0, 3.0, np.inf, np.nan]),
    "single": (pa.float32(), [-1.0, 0.0, 0.5, 0.75, 1.0, 2.0, np.nan]),
    "word": (pa.string(), ["", "a", "ab", "b", "é"]),
    "flag": (pa.bool_(), [False, True]),
    "day": (pa.date32(), [(START + days * DAY).date() for days in range(5)]),
    "ts": (pa.timestamp("us"), [START + hours * HOUR for hours in range(0, 120, 12)]),
    "ms": (pa.timestamp("ms"), [START + hours * HOUR for hours in range(0, 120, 8)]),
}


def midnight(day):
    return datetime.datetime.combine(day, datetime.time())


# Terms that can be compared with each other: the column, its spelling and its meaning. Then some constants.
FAMILIES = [
    (
        [(name, "{}", Fraction) for name in ("small", "big", "unsigned", "price")]
        + [
            ("small", "{} + 1", lambda x: x + 1),
            ("big", "2 * {} -1", lambda x: 2 * x - 1),
            ("big", "{} * 0.5", lambda x: Fraction(x, 2)),
            ("unsigned", "{} - 2", lambda x: x - 2),
            ("price", "0.5 + {} * 3", lambda x: Fraction(x) * 3 + Fraction(1, 2)),
        ],
        {"0": 0, "2": 2, "1.5": Fraction(3, 2)},
    ),
    (
        [("real", "{}", float), ("single", "{}", float), ("single", "{} * 0.95", lambda x: x * 0.95)],
        {"0": 0.0, "0.5": 0.5, "1": 1.0, "2": 2.0},
    ),
    ([("word", "{}", str.encode)], {"'a'": b"a", "''": b""}),
    ([("flag", "{}", bool)], {"TRUE": True}),
    (
        [
            ("day", "{}", midnight),
            ("day", "{} + INTERVAL 12 HOURS", lambda x: midnight(x) + 12 * HOUR),
            ("ts", "{}", lambda x: x),
            ("ts", "{} - INTERVAL '1' DAY", lambda x: x - DAY),
            ("ms", "{}", lambda x: x),
        ],
        {"'2027-01-03'": START + 2 * DAY},
    ),
]
COMPARISONS = {
    "=": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


def table(rng, vectors, ids=None):
    columns = {
        name: pa.array(rng.choices([*values, None], k=len(vectors)), kind)
        for name, (kind, values) in COLUMNS.items()
    }
    return make_table(vectors, ids, **columns)


def _term(rng, family, sides):
    terms, constants = family
    if (side := rng.choice(sides)) == "constant":
        text, value = rng.choice([*constants.items()] * 5 + [("NULL", None)])
        return text, lambda pair: value
    name, spelling, meaning = rng.choice(terms)
    return (
        spelling.format(f"{side}.{name}"),
        lambda pair: None if pair[side][name] is None else meaning(pair[side][name]),
    )


def _compared(left, symbol, right):
    def truth(pair):
        values = left[1](pair), right[1](pair)
        return None if None in values else COMPARISONS[symbol](*values)

    return f"{left[0]} {symbol} {right[0]}", truth


def _negated(part):
    return f"NOT {part[0]}", lambda pair: {True: False, False: True, None: None}[part[1](pair)]


def _series(word, parts):
    def truth(pair):
        truths = [part[1](pair) for part in parts]
        return word == "OR" if (word == "OR") in truths else None if None in truths else word == "AND"

    return "(" + f" {word} ".join(part[0] for part in parts) + ")", truth


def _of_rows(rng, depth):
    if depth > 0 and rng.random() < 0.7:
        part = _series(rng.choice(["AND", "OR", "OR"]), [_of_rows(rng, depth - 1) for _ in range(2)])
    else:
        family = rng.choice(FAMILIES)
        own, other = rng.sample(["query", "base"], 2)
        subject = _term(rng, family, [own])
        a, b = (_term(rng, family, [other, other, other, own, "constant"]) for _ in range(2))
        between = _series("AND", [_compared(subject, ">=", a), _compared(subject, "<=", b)])
        among = _series("OR", [_compared(subject, "=", a), _compared(subject, "=", b)])
        part = rng.choice(
            [
                *(_compared(subject, symbol, a) for symbol in COMPARISONS),
                (f"{subject[0]} BETWEEN {a[0]} AND {b[0]}", between[1]),
                (f"{subject[0]} IN ({a[0]}, {b[0]})", among[1]),
                (f"{subject[0]} IS NOT NULL", lambda pair: subject[1](pair) is not None),
            ]
        )
    return _negated(part) if rng.random() < 0.3 else part


def _of_score(rng):
    sides = [("score", operator.itemgetter("score")), _term(rng, FAMILIES[1], ["query", "constant"])]
    rng.shuffle(sides)
    part = _compared(sides[0], rng.choice(list(COMPARISONS)), sides[1])
    return _negated(part) if rng.random() < 0.2 else part


def lists(rng, rows):
    """A struct with lists of each column's type, and of each kind."""
    fields = {}
    for name, (kind, values) in COLUMNS.items():
        shape = rng.choice([pa.list_(kind), pa.large_list(kind), pa.list_(kind, 2)])
        sizes = [2] if pa.types.is_fixed_size_list(shape) else [0, 1, 2, 3]
        cells = [rng.choices([*values * 2, None], k=rng.choice(sizes)) for _ in range(rows)]
        fields[name] = pa.array([None if rng.random() < 0.1 else cell for cell in cells], shape)
    nulls = pa.array([rng.random() < 0.05 for _ in range(rows)])
    return pa.StructArray.from_arrays(list(fields.values()), list(fields), mask=nulls)


def _in_list(rng, sides):
    family = rng.choice(FAMILIES)
    side = rng.choice(sides)
    value = _term(rng, family, [*sides, *[other for other in sides if other != side] * 3, "constant"])
    name, _, meaning = rng.choice([term for term in family[0] if term[1] == "{}"])

    def truth(pair):
        if (cell := (pair[side]["lists"] or {}).get(name)) is None:
            return None
        elements = [None if element is None else meaning(element) for element in cell]
        return _series("OR", [_compared(value, "=", ("", lambda _, each=each: each)) for each in elements])[
            1
        ](pair)

    if rng.random() < 0.5:
        return f"{value[0]} NOT IN {side}.lists.{name}", _negated(("", truth))[1]
    return f"{value[0]} IN {side}.lists.{name}", truth


def of_lists(rng, sides, depth=2):
    """A condition that looks IN the column `lists` of these tables, and its truth for their rows by side."""
    if depth == 0 or rng.random() < 0.5:
        part = _in_list(rng, sides)
    else:
        other = _of_rows(rng, 0) if len(sides) > 1 and rng.random() < 0.5 else of_lists(rng, sides, 0)
        part = _series(rng.choice(["AND", "OR"]), [of_lists(rng, sides, depth - 1), other])
    return _negated(part) if rng.random() < 0.2 else part


def condition(rng):
    """Its text, and the same as `brute_force` takes it."""
    makers = rng.choice([[0], [0], [0, 1], [1], [1, 0, 1]])
    text, truth = _series("AND", [_of_score(rng) if of_score else _of_rows(rng, 2) for of_score in makers])
    return text, lambda query, base, score: truth({"query": query, "base": base, "score": score})
