"""The table that a benchmark prints."""

import sys
from collections.abc import Sequence
from dataclasses import dataclass, field


@dataclass
class Table:
    header: Sequence[str]
    notes: list[str] = field(default_factory=list)
    _rows: list[tuple[float, list[str]]] = field(default_factory=list)

    def add(self, *cells: object, merit: float = 0) -> None:
        """Rows of the least merit are printed first. Each is also logged at once, since suites are long."""
        self._rows.append((merit, [str(cell) for cell in cells]))
        print(*cells, sep="  ", file=sys.stderr, flush=True)

    def note(self, text: str) -> None:
        if text not in self.notes:
            self.notes.append(text)

    def __str__(self) -> str:
        rows = [
            self.header,
            ["-"] * len(self.header),
            *(r for _, r in sorted(self._rows, key=lambda r: r[0])),
        ]
        return "\n".join([*("|".join(row) for row in rows), "", *self.notes])
