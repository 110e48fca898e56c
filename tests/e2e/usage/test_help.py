"""Each command's help has an example, and the command takes it."""

import re
import shlex


def helps(nearjoin, words=()):
    text = nearjoin.run(*words, "--help").stdout
    commands = re.findall(r"^  ([a-z]+) ", text.partition("SUBCOMMANDS:")[2].partition("Examples:")[0], re.M)
    if not commands:
        yield words, text
    for command in commands:
        yield from helps(nearjoin, (*words, command))


def test_every_command_has_an_example_that_parses(nearjoin):
    found = dict(helps(nearjoin))
    assert {("join",), ("cluster", "up"), ("worker",)} < found.keys()
    for words, text in found.items():
        examples = [shlex.split(line) for line in re.findall(r"^  nearjoin (.+)$", text, re.M)]
        assert examples, f"{words} has no example"
        for example in examples:
            assert tuple(example[: len(words)]) == words
            # Unknown options are reported after every other fault, and before the command runs.
            refusal = nearjoin.run(*example, "--stop-here", code=2).stderr
            assert "argument was not expected: --stop-here\n" in refusal, example
