"""Each step is a function, whose parameters after the first are its options."""

import argparse
import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal, get_args, get_origin

from bench.fleet import jobs, parts, phases, records, servers
from bench.fleet.machine import Machine

STEPS: list[Callable[..., None]] = [
    *(servers.pack, servers.setup, servers.store, servers.bucket, servers.drive),
    *(servers.coordinator, servers.worker),
    *(jobs.crew, jobs.submit, jobs.index, jobs.watch, jobs.kill_leader),
    *(
        parts.begin,
        parts.finish,
        parts.redo,
        parts.part,
        parts.sample,
        parts.gather,
        parts.verdict,
        parts.tenth,
    ),
    *(records.meter, records.logs, phases.account, phases.tails, servers.stop),
]


def add_option(parser: argparse.ArgumentParser, parameter: inspect.Parameter) -> None:
    kind = parameter.annotation
    settings: dict[str, Any] = {"type": kind}
    if get_origin(kind) is list:
        settings = {"type": get_args(kind)[0], "nargs": "+"}
    elif get_origin(kind) is Literal:
        settings = {"choices": get_args(kind)}
    required = parameter.default is parameter.empty
    settings |= (
        {"required": True} if required else {"default": parameter.default, "help": "default: %(default)r"}
    )
    parser.add_argument("--" + parameter.name.replace("_", "-"), **settings)


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.fleet")
    parser.add_argument("home", type=Path, help="this machine's folder for programs, keys, scratch and logs")
    commands = parser.add_subparsers(required=True, metavar="STEP")
    for step in STEPS:
        text = inspect.getdoc(step) or ""
        command = commands.add_parser(
            step.__name__.replace("_", "-"), help=text.replace("%", "%%"), description=text
        )
        first, *others = inspect.signature(step).parameters.values()
        command.set_defaults(step=step, is_set_up=first.annotation is Machine)
        for parameter in others:
            add_option(command, parameter)
    options = vars(parser.parse_args())
    home, step = options.pop("home").absolute(), options.pop("step")
    home.mkdir(mode=0o700, parents=True, exist_ok=True)
    step(Machine.load(home) if options.pop("is_set_up") else home, **options)


main()
