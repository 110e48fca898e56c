"""An Iceberg table knows a job of 0.4.0, whose snapshot has the options but not their digest."""

import json

from open_bugs import known_issue

from nearjoin._iceberg.namesakes import DIGEST, OPTIONS, _has_options


@known_issue("the options are compared with the folder of a call's copies, which is new each time")
def test_the_copies_of_two_calls_are_the_same_options(trigger):
    def options(folder):
        return json.dumps(
            {"queries": {"url": f"{folder}/queries"}, "copies_folder": folder, "copies_digest": "1"}
        )

    summary = {DIGEST: None, OPTIONS: options("/copies/first")}
    assert _has_options(summary, {OPTIONS: options("/copies/second" if trigger else "/copies/first")})
