"""A glob takes in the files that a shell would."""

import shutil

import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE
from minio import Minio
from oracle import make_table, read_rows


@pytest.fixture
def write(tmp_path, monkeypatch):
    """Each file has one row, with its path as the id."""

    def run(*paths):
        for path in paths:
            (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(make_table([(1.0,)], [path]), tmp_path / path)

    monkeypatch.chdir(tmp_path)
    run("queries")
    return run


@pytest.fixture
def join(nearjoin, tmp_path):
    """Gives the files that were read, or with a `code` the refusal."""

    def run(base, code=0, env=None):
        out = tmp_path / "out.parquet"
        done = nearjoin.run(
            "join", "--queries", tmp_path / "queries", "--base", base, "--out", out, code=code, env=env
        )
        return done.stderr if code else {row[2] for row in read_rows(out)}

    return run


def test_the_working_folders_name_is_no_pattern(write, join, monkeypatch):
    write("run[1]/data/x", "run1/data/x", "run1/gone/x")
    assert join("run[12]/data/*") == {"run1/data/x"}
    monkeypatch.chdir("run[1]")
    assert join("data/*") == join("*/x") == join("./") == {"run[1]/data/x"}
    assert "found no data files" in join("gone", code=INPUT)


def test_a_links_target_is_no_pattern(write, join, tmp_path):
    write("run[1]/data/x", "run1/data/x")
    (tmp_path / "link").symlink_to("run[1]/data")
    assert join("link/../data/*") == {"run[1]/data/x"}


def test_a_folder_whose_name_matches_itself_and_another_is_refused(write, join):
    write("run?/data/x")
    assert join("run?/data/*") == join("run?/") == {"run?/data/x"}
    write("run1/data/x", "run1/gone/x")
    for base in "run?/data/*", "run?/gone":
        assert "both a folder and a pattern" in join(base, code=INPUT)


@pytest.mark.parametrize(
    ("pattern", "names"),
    [
        ("????", "Bonn Köln Kéln"),
        ("?????", "Mainz"),
        ("?[oö]?n", "Bonn Köln"),
        ("K[!ö]ln", "Kéln"),
        ("K[à-ï]ln", "Kéln"),
        ("K[ê-ö]ln", "Köln"),
        ("??", "東京 🙂a"),
        ("*ö*", "Köln"),
    ],
)
def test_a_wildcard_stands_for_a_letter(write, join, pattern, names):
    write(*(f"t/{name}/x" for name in ("Bonn", "Köln", "Kéln", "Mainz", "東京", "🙂a")))
    assert join(f"t/{pattern}") == {f"t/{name}/x" for name in names.split()}


def test_a_final_slash_asks_for_folders(write, join):
    write("t/file", "t/a/x", "t/b/c/x")
    assert join("t/*/") == join("t/*/.") == join("t/*/./") == {"t/a/x", "t/b/c/x"}
    assert join("t/*") == join("t/**/") == join("t/") == {"t/file", "t/a/x", "t/b/c/x"}


def test_it_does_so_after_a_plain_name_too(write, join):
    write("t/a/data", "t/b/data/x")
    assert join("t/*/data/") == {"t/b/data/x"}


@pytest.mark.parametrize("end", ["/", "/."])
def test_after_brackets_it_needs_a_folder_of_that_name(write, join, tmp_path, end):
    write("t/a", "t/b/x")
    refusal = join(f"t/[ab]{end}", code=USAGE)
    assert f"'{tmp_path}/t/[ab]/*'" in refusal
    assert f"'{tmp_path}/t/[ab]'" in refusal
    assert join("t/[ab]/*") == {"t/b/x"}
    write("t/[ab]/y")
    assert join(f"t/[ab]{end}") == {"t/[ab]/y"}


@pytest.mark.parametrize("base", ["t/*/", "t/*/*", "t/*/*/*", "t/**/*.pq"])
def test_a_table_whose_files_a_glob_would_match_is_no_output(nearjoin, write, tmp_path, base):
    write("t/a/b/x.pq")
    refusal = nearjoin.run("join", "--queries", "queries", "--base", base, "--out", "t/out", code=USAGE)
    assert "is within the input" in refusal.stderr
    assert not (tmp_path / "t/out").exists()


@pytest.mark.parametrize("base", ["t/**/part*", "t/*/*/j*", "t/**/*.parquet"])
def test_one_whose_files_it_would_not_match_is(nearjoin, write, base):
    write("t/eu/2026/jan/part-0.parquet")
    for _ in range(2):
        nearjoin.run("join", "--queries", "queries", "--base", base, "--out", "t/out")


@pytest.mark.parametrize(("base", "code"), [("t/*/*/[0-9]*", 0), ("t/**/*-01*", 0), ("t/*/*/night*", USAGE)])
def test_those_files_lie_under_the_jobs_id(nearjoin, write, base, code):
    write("t/eu/a/05/2027-01", "t/eu/a/nights/x")
    nearjoin.run(
        "join", "--queries", "queries", "--base", base, "--out", "t/out", "--job-id", "night", code=code
    )


@pytest.mark.parametrize("has_log", [True, False])
def test_a_glob_matches_no_file_of_an_output_by_chance(nearjoin, write, join, tmp_path, has_log):
    """Without its log, it is an output whose first job is yet to commit."""
    write("t/a-00000")
    nearjoin.run("join", "--queries", "queries", "--base", "t/**/*-00000*", "--out", "t/out")
    [part] = (tmp_path / "t/out").glob("data/*/*.pq")
    if not has_log:
        shutil.rmtree(tmp_path / "t/out/_delta_log")
    for name in part.name, part.parent.name, "READ_AS_DELTA_TABLE.txt":
        write(f"t/{name[-9:]}")
        assert join(f"t/**/*{name[-9:]}") == {f"t/{name[-9:]}"}
    assert "Delta table" in join("t/**/*.pq", code=INPUT)


@pytest.mark.usefixtures("write")
def test_a_prefix_that_matches_itself_and_another_is_refused(join, tmp_path):
    with Minio(tmp_path / "minio") as minio:
        bucket = minio.new_bucket()

        def put(name):
            path = f"{bucket.removeprefix('s3://')}/{name}/x"
            pq.write_table(make_table([(1.0,)], [name]), path, filesystem=minio.filesystem)

        put("size=?")
        assert join(f"{bucket}/size=?/", env=minio.env) == {"size=?"}
        put("size=M")
        assert "both a folder and a pattern" in join(f"{bucket}/size=?/", code=INPUT, env=minio.env)
        assert join(f"{bucket}/size=?", env=minio.env) == {"size=?"}
        assert join(f"{bucket}/size=*/", env=minio.env) == {"size=?", "size=M"}
        assert "is no folder" in join(f"{bucket}/size=[LM]/", code=USAGE, env=minio.env)
        put("size=[LM]")
        assert join(f"{bucket}/size=[LM]/", env=minio.env) == {"size=[LM]"}


def test_a_step_back_from_a_wildcard_is_refused(write, join, monkeypatch):
    write("t/1/x", "t/1/b/y", "t/2/x", "run[1]/x")
    assert "after a wildcard" in join("t/*/b/../x", code=USAGE)
    assert "after a wildcard" in join(
        "s3://bucket/*/../x",
        code=USAGE,
        env={"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_REGION": "us-east-1"},
    )
    assert join("run[1]/../t/*/x") == {"t/1/x", "t/2/x"}
    monkeypatch.chdir("run[1]")
    assert join("../t/*/x") == {"t/1/x", "t/2/x"}


def test_a_class_is_refused_where_the_locale_would_decide(write, join):
    write("t/a", "t/1")
    assert join("t/[[:alpha:]]") == {"t/a"}
    write("t/ö")
    assert "depends on the locale" in join("t/[[:alpha:]]", code=USAGE)
    assert join("t/[[:digit:]]") == {"t/1"}
    assert join("t/[:a]") == {"t/a"}
