"""What a job must not replace, however the paths are spelt, and what it must keep of what it replaces."""

import json
import shutil
import signal
from datetime import timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from defects import A_PART, A_QUEUED_JOB, paused_after, withdraw_a_first_job
from deltalake import DeltaTable, write_deltalake
from harness import E2E, INPUT, SUPERSEDED, USAGE
from oracle import make_table, read_table, write_inputs

VECTORS = np.random.default_rng(1).normal(size=(4, 8))
ROWS = make_table(VECTORS)


@pytest.mark.parametrize("link", ["to the file", "to its folder"])
def test_an_output_is_no_file_that_an_input_links_to(nearjoin, tmp_path, link):
    for folder in "orders", "elsewhere":
        (tmp_path / folder).mkdir()
    file = tmp_path / "elsewhere/rows.parquet"
    pq.write_table(ROWS, file)
    pq.write_table(ROWS, tmp_path / "base.parquet")
    target = file if link == "to the file" else file.parent
    (tmp_path / "orders" / target.name).symlink_to(target)
    join = ["join", "--queries", tmp_path / "orders", "--base", tmp_path / "base.parquet", "-k", 1]

    assert "is within the input" in nearjoin.run(*join, "--out", file, code=USAGE).stderr
    assert pq.read_table(file) == ROWS
    nearjoin.run(*join, "--out", file.with_name("new.parquet"), code=0 if target == file else USAGE)


@pytest.mark.parametrize("path", ["orders", "orders/*", "orders/*/*/*.parquet"])
def test_an_output_is_not_in_an_empty_folder_that_an_input_links_to(nearjoin, tmp_path, path):
    for folder in "orders/first/some", "orders/later", "elsewhere":
        (tmp_path / folder).mkdir(parents=True)
    pq.write_table(ROWS, tmp_path / "orders/first/some/rows.parquet")
    (tmp_path / "orders/later/more").symlink_to(tmp_path / "elsewhere")
    join = ["join", "--queries", tmp_path / path, "--base", tmp_path / path, "--out"]
    refused = nearjoin.run(*join, tmp_path / "elsewhere/out.parquet", code=USAGE)
    assert "is within the input" in refused.stderr
    nearjoin.run(*join, tmp_path / "out")


def test_an_output_is_not_in_the_state_folder_by_a_link(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1, "--state", tmp_path / "state")
    (tmp_path / "alias").symlink_to(tmp_path / "state")
    join = ["join", *small_tables, "-k", 1, "--cluster", cluster.file]
    assert "--state" in nearjoin.run(*join, "--out", tmp_path / "alias/out", code=USAGE).stderr
    assert not (tmp_path / "state/out").exists()


def test_an_output_is_not_a_link_to_nothing(nearjoin, small_tables, tmp_path):
    out = tmp_path / "latest.parquet"
    out.symlink_to(tmp_path / "missing.parquet")
    assert "link to nothing" in nearjoin.run("join", *small_tables, "-k", 1, "--out", out, code=USAGE).stderr
    assert out.is_symlink()


def test_a_table_is_append_only_in_any_letter_case(nearjoin, tmp_path):
    join = [*write_inputs(tmp_path, ROWS, ROWS, "out"), "-k", 1]
    nearjoin.run(*join)
    DeltaTable(tmp_path / "out").alter.set_table_properties({"delta.appendOnly": "True"})
    assert "delta.appendOnly" in nearjoin.run(*join, code=USAGE).stderr


@pytest.mark.parametrize("partition", [[], ["--partition", "day=1"]], ids=["whole", "partition"])
@pytest.mark.parametrize("rule", ["none", "on the column", "within it"])
def test_rules_on_columns_refuse_a_job_and_comments_stay(nearjoin, tmp_path, rule, partition):
    base = make_table(VECTORS, shop=[{"price": 1.5}] * 4)
    join = [*write_inputs(tmp_path, ROWS, base, "out"), "-k", 1, "--base-columns", "shop", *partition]
    nearjoin.run(*join)
    rows = DeltaTable(tmp_path / "out").to_pyarrow_table()
    price = pa.field("price", pa.float64(), nullable=rule != "within it", metadata={"comment": "in euros"})
    shop = pa.field("base_shop", pa.struct([price]), nullable=rule != "on the column")
    schema = rows.schema.set(rows.schema.get_field_index("base_shop"), shop)
    write_deltalake(
        tmp_path / "out",
        pa.Table.from_pylist(rows.to_pylist(), schema),
        mode="overwrite",
        schema_mode="overwrite",
    )
    before = json.loads(DeltaTable(tmp_path / "out").schema().to_json())
    assert "in euros" in str(before)

    stderr = nearjoin.run(*join, code=0 if rule == "none" else USAGE).stderr
    assert ("NOT NULL" in stderr) == (rule != "none")
    assert json.loads(DeltaTable(tmp_path / "out").schema().to_json()) == before


@pytest.fixture
def night(nearjoin, tmp_path):
    def run(day, values, *options, **how):
        pq.write_table(make_table(VECTORS, value=values), tmp_path / f"{day}.parquet")
        tables = ["--queries", tmp_path / f"{day}.parquet", "--base", tmp_path / f"{day}.parquet"]
        out = ["--out", tmp_path / "out", "--partition", f"day={day}"]
        return nearjoin.run("join", *tables, *out, "-k", 1, "--query-columns", "value", *options, **how)

    return run


@pytest.mark.parametrize("wrap", [lambda x: x, lambda x: [x]], ids=["plain", "in a list"])
def test_a_column_keeps_the_unit_of_its_durations(night, wrap):
    def seconds(unit):
        kind = pa.duration(unit)
        return pa.array([wrap(timedelta(seconds=5))] * 4, pa.list_(kind) if wrap(0) else kind)

    night(1, seconds("s"))
    night(2, seconds("s"))
    refusal = night(3, seconds("us"), code=USAGE).stderr
    assert "duration[s]" in refusal
    assert "duration[us]" in refusal


def test_durations_are_refused_by_a_narrower_column(night):
    night(1, pa.array(range(4), pa.int32()))
    assert "query_value" in night(2, pa.array(range(4), pa.duration("s")), code=USAGE).stderr


def test_integers_go_into_a_decimal_column_if_their_values_fit(night, tmp_path):
    night(1, pa.array([Decimal("1.25")] * 4, pa.decimal128(5, 2)))
    night(2, pa.array([999] * 4, pa.int64()))
    assert "query_value" in night(3, pa.array([1000] * 4, pa.int64()), code=INPUT).stderr
    assert set(read_table(tmp_path / "out")["query_value"].to_pylist()) == {Decimal("1.25"), 999}


def test_queued_nights_take_the_types_of_the_first(nearjoin, night, start_cluster, endless_tables, tmp_path):
    on_cluster = ["--cluster", start_cluster(1).file]
    nearjoin.run(
        "join", *endless_tables, *on_cluster, "--out", tmp_path / "other", "--job-id", "ahead", "--detach"
    )
    for day, kind in enumerate([pa.int64(), pa.int32()]):
        night(day, pa.array(range(4), kind), *on_cluster, "--job-id", f"night{day}", "--detach")
    nearjoin.run("cancel", "ahead", *on_cluster)
    for day in 0, 1:
        nearjoin.run("wait", f"night{day}", *on_cluster)
    assert sorted(read_table(tmp_path / "out")["query_value"].to_pylist()) == sorted([*range(4)] * 2)


@pytest.mark.parametrize(("kind", "code"), [(pa.int32(), 0), (pa.string(), USAGE)], ids=str)
def test_a_night_takes_the_types_of_one_that_passed_it(
    nearjoin, night, start_cluster, endless_tables, tmp_path, kind, code
):
    on_cluster = ["--cluster", start_cluster(1).file]
    nearjoin.run(
        "join", *endless_tables, *on_cluster, "--out", tmp_path / "other", "--job-id", "ahead", "--detach"
    )
    night(0, pa.array(range(4)).cast(kind), *on_cluster, "--job-id", "passed", "--detach")
    night(1, pa.array([2**40] * 4), *on_cluster, "--job-id", "urgent", "--priority", 5, "--detach")
    nearjoin.run("cancel", "ahead", *on_cluster)
    nearjoin.run("wait", "passed", *on_cluster, code=code)
    values = sorted(read_table(tmp_path / "out")["query_value"].to_pylist())
    assert values == [*range(0 if code else 4), *[2**40] * 4]


def test_a_night_is_superseded_by_one_of_other_types(
    nearjoin, night, start_cluster, endless_tables, tmp_path
):
    on_cluster = ["--cluster", start_cluster(1).file]
    nearjoin.run(
        "join", *endless_tables, *on_cluster, "--out", tmp_path / "other", "--job-id", "ahead", "--detach"
    )
    pq.write_table(make_table(VECTORS, value=pa.array("abcd")), tmp_path / "text")
    tables = ["--queries", tmp_path / "text", "--base", tmp_path / "text", "--query-columns", "value"]
    out = ["--out", tmp_path / "out", "--partition", "day=1"]
    nearjoin.run("join", *tables, *out, *on_cluster, "--job-id", "passed", "--detach")
    night(1, pa.array(range(4)), *on_cluster, "--job-id", "urgent", "--priority", 5, "--detach")
    nearjoin.run("cancel", "ahead", *on_cluster)
    nearjoin.run("wait", "passed", *on_cluster, code=SUPERSEDED)


def test_an_interrupted_night_goes_on_in_the_types_of_a_later_one(nearjoin, night, tmp_path):
    slow = make_table(np.random.default_rng(0).normal(size=(40_000, 32)), value=np.ones(40_000, np.int32))
    pq.write_table(slow, tmp_path / "slow")
    tables = ["--queries", tmp_path / "slow", "--base", tmp_path / "slow", "--query-columns", "value"]
    join = ["join", *tables, "--out", tmp_path / "out", "--partition", "day=1", "--job-id", "first"]
    join += ["-k", 1, "--threads", 1, "--block-rows", 1000]
    killed = paused_after(nearjoin, A_PART, *join, env={"NEARJOIN_SIMD": "portable"})
    killed.kill()
    assert killed.wait() == -signal.SIGKILL
    night(2, pa.array([2**40] * 4))
    nearjoin.run(*join)
    assert sorted(read_table(tmp_path / "out")["query_value"].to_pylist()) == [1] * 40_000 + [2**40] * 4
    parts = tmp_path.glob("out/data/*/*/*.pq")
    assert {pq.read_schema(part).field("query_value").type for part in parts} == {pa.int64()}


def test_a_cancelled_night_decides_no_type(nearjoin, night, start_cluster, endless_tables, tmp_path):
    on_cluster = ["--cluster", start_cluster(1).file]
    nearjoin.run(
        "join", *endless_tables, *on_cluster, "--out", tmp_path / "other", "--job-id", "ahead", "--detach"
    )
    night(0, pa.array(range(4), pa.int32()), *on_cluster, "--job-id", "wrong", "--detach")
    night(1, pa.array([2**40] * 4), *on_cluster, "--job-id", "right", "--detach")
    for job in "wrong", "ahead":
        nearjoin.run("cancel", job, *on_cluster)
    nearjoin.run("wait", "right", *on_cluster)
    assert read_table(tmp_path / "out")["query_value"].to_pylist() == [2**40] * 4


def test_an_interrupted_night_decides_no_type(nearjoin, night, tmp_path):
    slow = make_table(np.random.default_rng(0).normal(size=(100_000, 32)), value=np.zeros(100_000, np.int32))
    pq.write_table(slow, tmp_path / "slow")
    tables = ["--queries", tmp_path / "slow", "--base", tmp_path / "slow", "--query-columns", "value"]
    killed = paused_after(
        nearjoin,
        A_QUEUED_JOB,
        "join",
        *tables,
        "--out",
        tmp_path / "out",
        "--partition",
        "day=1",
        "--threads",
        1,
    )
    killed.kill()
    assert killed.wait() == -signal.SIGKILL
    night(1, pa.array([2**40] * 4))
    assert read_table(tmp_path / "out")["query_value"].to_pylist() == [2**40] * 4


def test_a_killed_join_does_not_go_on_with_an_index_that_was_built_anew(nearjoin, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", "100k", "--base-rows", "50k", "--dims", 16)
    build = ["index", "--base", tmp_path / "base", "--out", tmp_path / "index", "--lists"]
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "--out", tmp_path / "out"]
    join += ["-k", 5, "--approx", "--nprobe", 10, "--index", tmp_path / "index", "--threads", 1]
    nearjoin.run(*build, 100)
    killed = paused_after(nearjoin, A_QUEUED_JOB, *join)
    killed.kill()
    assert killed.wait() == -signal.SIGKILL
    nearjoin.run(*build, 20)
    assert nearjoin.json(*join)["recall"]["lists"] == 20


def test_parts_that_were_written_after_the_output_was_deleted_are_no_strangers(
    nearjoin, small_tables, tmp_path
):
    join = ["join", *small_tables, "--out", tmp_path / "out"]
    nearjoin.run(*join, "--job-id", "dropped")
    for entry in (tmp_path / "out").iterdir():
        if entry.name != "data":
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    (own := tmp_path / "out/data/2027/0.pq").parent.mkdir()
    own.touch()
    assert "which nearjoin did not write" in nearjoin.run(*join, code=USAGE).stderr
    shutil.rmtree(own.parent)
    assert "but no log" in nearjoin.run(*join, code=USAGE).stderr
    (run,) = (tmp_path / "out/data").iterdir()
    (note := tmp_path / "out/_data" / run.name / "_lost_its_marker").parent.mkdir(parents=True)
    note.touch()  # As a job leaves it that finds its table gone.
    nearjoin.run(*join)
    assert read_table(tmp_path / "out").num_rows == 50 * 20


@pytest.mark.parametrize("then", [[], ["--partition", "day=1"]], ids=["whole", "partition"])
def test_a_first_job_that_was_withdrawn_leaves_the_table_to_any_other(
    nearjoin, start_cluster, small_tables, tmp_path, then
):
    on_cluster = ["--cluster", start_cluster(1).file]
    out = tmp_path / "out"
    withdraw_a_first_job(nearjoin, ["join", *small_tables, "--out", out], out)
    assert DeltaTable(out).to_pyarrow_table().column_names == ["no_result_yet"]

    assert nearjoin.json("join", *small_tables, *on_cluster, "--out", out, *then)["version"] == 1
    table = DeltaTable(out).to_pyarrow_table()
    assert (table.num_rows, table.column_names[0]) == (50 * 20, "query_id")


@pytest.fixture
def writer_of(small_tables):
    """The command for each kind of table, up to the output's name."""
    return {"finished": ["join", *small_tables, "--out"], "index": ["index", *small_tables[2:], "--out"]}


@pytest.mark.parametrize("release", ["this one", "release_0_1_0", "release_0_2_0"])
@pytest.mark.parametrize(("kind", "other"), [("finished", "index"), ("index", "finished")])
def test_results_and_indexes_do_not_replace_each_other(nearjoin, writer_of, tmp_path, release, kind, other):
    out = tmp_path / "out"
    if release == "this one":
        nearjoin.run(*writer_of[kind], out)
    else:
        shutil.copytree(E2E / release / kind, out)
    refusal = nearjoin.run(*writer_of[other], out, code=USAGE).stderr
    assert f"{out} holds {'an index' if kind == 'index' else 'a join'}" in refusal
    assert DeltaTable(out).version() == 0
    assert nearjoin.json(*writer_of[kind], out)["version"] == 1


@pytest.mark.parametrize(("slow", "quick"), [("finished", "index"), ("index", "finished")])
def test_the_first_kind_to_commit_keeps_a_new_folder(nearjoin, writer_of, tmp_path, slow, quick):
    out = tmp_path / "out"
    earlier = paused_after(nearjoin, A_PART, *writer_of[quick], out)
    later = paused_after(nearjoin, A_PART, *writer_of[slow], out)
    for job, code in (earlier, 0), (later, USAGE):
        job.send_signal(signal.SIGCONT)
        said = job.communicate()[1]
        assert job.returncode == code, said
    assert "may not replace" in said
    assert DeltaTable(out).version() == 0
