#!/usr/bin/env python3
"""Draws freeze latency and the network roofline against the worker count, as SVG."""

import argparse
import csv
import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 64, 700, 48, 344
HORIZONTAL_PADDING = 32
MAX_TICK_COUNT = 8


@dataclass(frozen=True)
class Series:
    column: str
    label: str
    color: str
    dash_array: str

    def format_stroke(self) -> str:
        return f'stroke="{self.color}" stroke-width="2" stroke-dasharray="{self.dash_array}"'


ALL_SERIES = (
    Series("freeze_p99_ms", "Freeze, p99", "#0b5cad", "none"),
    Series("freeze_p50_ms", "Freeze, p50", "#0b5cad", "6 4"),
    Series("roofline_p99_ms", "Roofline, p99", "#b35900", "none"),
    Series("roofline_p50_ms", "Roofline, p50", "#b35900", "6 4"),
)
COLUMNS = ("workers", *(series.column for series in ALL_SERIES))

# The values of one line by column, without its empty cells.
Row = dict[str, float]


class Axes:
    """A logarithmic axis of worker counts and a linear axis of latencies."""

    def __init__(self, rows: list[Row]) -> None:
        self.worker_counts = sorted({row["workers"] for row in rows})
        max_ms = max(row.get(series.column, 1) for row in rows for series in ALL_SERIES)
        min_step_ms = max_ms / MAX_TICK_COUNT
        magnitude = 10 ** math.floor(math.log10(min_step_ms))
        steps_ms = (factor * magnitude for factor in (1, 2, 5, 10))
        step_ms = next(step for step in steps_ms if step >= min_step_ms)
        self.ticks_ms = [index * step_ms for index in range(int(max_ms / step_ms) + 2)]

    def get_x(self, worker_count: float) -> float:
        span = math.log(self.worker_counts[-1] / self.worker_counts[0])
        fraction = math.log(worker_count / self.worker_counts[0]) / span if span else 0.5
        width = RIGHT - LEFT - 2 * HORIZONTAL_PADDING
        return round(LEFT + HORIZONTAL_PADDING + fraction * width, 1)

    def get_y(self, latency_ms: float) -> float:
        return round(BOTTOM - latency_ms / self.ticks_ms[-1] * (BOTTOM - TOP), 1)


def parse_row(header: list[str], cells: list[str]) -> Row:
    if len(cells) != len(header):
        raise ValueError(f"expected {len(header)} cells, got {len(cells)}")
    row = {column: float(cell) for column, cell in zip(header, cells) if cell.strip()}
    if "workers" not in row:
        raise ValueError("workers is empty")
    for column, value in row.items():
        if not 0 < value < math.inf:
            raise ValueError(f"{column} must be positive and finite, not {value}")
    return row


def read_rows(csv_file: Path) -> list[Row]:
    reader = csv.reader(csv_file.read_text(encoding="utf-8-sig").splitlines())
    lines = (cells for cells in reader if "".join(cells).strip())
    header = [name.strip() for name in next(lines, [])]
    if sorted(header) != sorted(COLUMNS):
        raise ValueError(f"{csv_file}: expected the columns {','.join(COLUMNS)}")
    try:
        rows = [parse_row(header, cells) for cells in lines]
    except ValueError as error:
        raise ValueError(f"{csv_file}:{reader.line_num}: {error}") from error
    if not rows:
        raise ValueError(f"{csv_file} has no measurements")
    return sorted(rows, key=lambda row: row["workers"])


def draw_text(x: float, y: float, text: str, anchor: str = "middle") -> str:
    return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}">{text}</text>'


def draw_axes(axes: Axes) -> Iterator[str]:
    for tick_ms in axes.ticks_ms:
        y = axes.get_y(tick_ms)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>'
        yield draw_text(LEFT - 8, y + 4, f"{tick_ms:,g}", "end")
    for worker_count in axes.worker_counts:
        x = axes.get_x(worker_count)
        yield f'<path d="M{x} {BOTTOM}v5" stroke="#888"/>'
        yield draw_text(x, BOTTOM + 20, f"{worker_count:,g}")
    yield draw_text((LEFT + RIGHT) / 2, HEIGHT - 12, "Workers (logarithmic)")
    yield draw_text(LEFT - 8, TOP - 20, "ms", "end")


def draw_series(series: Series, rows: list[Row], axes: Axes) -> Iterator[str]:
    points = [
        (axes.get_x(row["workers"]), axes.get_y(row[series.column]))
        for row in rows
        if series.column in row
    ]
    coordinates = " ".join(f"{x},{y}" for x, y in points)
    yield f'<polyline points="{coordinates}" fill="none" {series.format_stroke()}/>'
    for x, y in points:
        yield f'<circle cx="{x}" cy="{y}" r="3.5" fill="{series.color}"/>'


def draw_legend() -> Iterator[str]:
    for index, series in enumerate(ALL_SERIES):
        x = LEFT + HORIZONTAL_PADDING + index * 150
        yield f'<path d="M{x} {TOP - 24}h26" {series.format_stroke()}/>'
        yield draw_text(x + 32, TOP - 20, series.label, "start")


def draw_plot(rows: list[Row]) -> Iterator[str]:
    axes = Axes(rows)
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" '
        f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">'
    )
    yield "<title>Freeze latency and network roofline by worker count</title>"
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    yield from draw_axes(axes)
    yield from draw_legend()
    for series in ALL_SERIES:
        yield from draw_series(series, rows, axes)
    yield "</svg>"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_file", type=Path, help=f"columns: {', '.join(COLUMNS)}")
    parser.add_argument("svg_file", type=Path, help="the file to write")
    arguments = parser.parse_args()
    try:
        elements = draw_plot(read_rows(arguments.csv_file))
        arguments.svg_file.write_text("\n".join(elements) + "\n", encoding="utf-8")
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
