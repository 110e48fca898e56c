"""The keys that the AWS tools would use should not be passed over."""

from harness import INPUT
from minio import Minio
from open_bugs import known_issue, setting_up


@known_issue("the SDK finds no profile in such a file, and nothing names one")
def test_keys_written_with_colons_give_no_anonymous_request(nearjoin, small_tables, tmp_path, trigger):
    file, sign = tmp_path / "credentials", ":" if trigger else " ="
    with setting_up(), Minio(tmp_path / "minio") as minio:
        out = f"{minio.new_bucket()}/out.parquet"
        nearjoin.run("join", *small_tables, "--out", out, env=minio.env)
        names = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
        file.write_text("[default]\n" + "".join(f"{key.lower()}{sign} {minio.env[key]}\n" for key in names))
        env = minio.env | dict.fromkeys(names, "") | {"AWS_SHARED_CREDENTIALS_FILE": str(file)}
        run = nearjoin.run("digest", out, env=env, code=None)
    assert run.returncode != INPUT, run.stderr
