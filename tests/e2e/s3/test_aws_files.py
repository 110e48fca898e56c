"""Files that name a server never send requests to Amazon. No command here sends a request at all."""

import pytest
from harness import INPUT

URL = "http://127.0.0.1:1"
OTHER = f"[profile other]\nendpoint_url = {URL}\n"


@pytest.fixture
def settings(nearjoin, tmp_path):
    def run(config="", credentials="", code=0, **variables):
        (tmp_path / "config").write_bytes(config.encode())
        (tmp_path / "credentials").write_bytes(credentials.encode())
        unset = ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROFILE", "AWS_DEFAULT_PROFILE"]
        env = dict.fromkeys(unset, "") | {
            "HOME": str(tmp_path),
            "AWS_REGION": "us-east-1",
            "AWS_CONFIG_FILE": str(tmp_path / "config"),
            "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "credentials"),
        }
        return nearjoin.run("s3-settings", "--json", env=env | variables, code=code)

    return run


LOST = {
    "a stray line before": {"config": f"stray\n[ profile  default ]\nendpoint_url={URL}\n"},
    "a stray line within": {"config": f"[default]\nstray\nendpoint_url={URL}\n"},
    "a stray line after": {"config": f"[default]\nendpoint_url={URL}\nstray\n"},
    "capitals": {"config": f"[default]\nENDPOINT_URL = {URL}\n"},
    "capitals, and another profile's twin": {"config": f"{OTHER}[default]\nEndpoint_Url = {URL}\n"},
    "the credentials file": {"credentials": f"[default]\nendpoint_url = {URL}\n"},
    "a colon": {"config": f"[default]\nendpoint_url: {URL}\n"},
    "a colon in another setting": {"config": f"[default]\nregion: us-east-1\nendpoint_url = {URL}\n"},
    "CR line ends": {"config": f"# Ours\r[default]\rendpoint_url = {URL}\r"},
    "CR line ends after another profile": {"config": f"{OTHER}[default]\rendpoint_url = {URL}\r"},
    "a CR before the heading": {"config": f"{OTHER}output = json\r[default]\nendpoint_url = {URL}\n"},
    "a space": {"config": f'{OTHER}[profile "a b"]\nendpoint_url = {URL}\n', "AWS_PROFILE": "a b"},
    "a quoted name": {
        "config": f'{OTHER}[profile "ours"]\nendpoint_url = {URL}\n',
        "credentials": "[ours]\naws_access_key_id = a\naws_secret_access_key = b\n",
        "AWS_PROFILE": "ours",
    },
    "a mistyped profile": {"config": OTHER, "AWS_PROFILE": "otter"},
    "capitals in a service": {
        "config": f"[default]\nservices = s\n[services s]\ns3 =\n  ENDPOINT_URL = {URL}\n"
    },
    "capitals in services that another profile shares": {
        "config": "[default]\nServices = s\n[profile p]\nservices = s\n"
        f"[services s]\ns3 =\n  endpoint_url = {URL}\n"
    },
    "a colon after another service": {
        "config": "[default]\nservices = s\n[services s]\nsts =\n  endpoint_url = a\n"
        f"s3:\n  endpoint_url = {URL}\n"
    },
    "the section of defaults": {"config": f"[DEFAULT]\nendpoint_url = {URL}\n[default]\noutput = json\n"},
    "that section among the keys": {"credentials": f"[DEFAULT]\nendpoint_url = {URL}\n[default]\na = b\n"},
    "a tilde": {"config": f"[default]\nendpoint_url = {URL}\n", "AWS_CONFIG_FILE": "~/config"},
}
MEANT_FOR_AMAZON = {
    "no files": {},
    "another profile": {"config": f"[default]\nregion = us-east-1\n{OTHER}"},
    "another profile, with CRLF": {"config": f"[default]\nregion = us-east-1\n{OTHER}".replace("\n", "\r\n")},
    "another profile's capitals": {"config": OTHER.replace("endpoint", "ENDPOINT")},
    "another profile's keys": {"credentials": f"[other]\nendpoint_url = {URL}\n"},
    "another profile's two": {
        "config": f"[profile p]\ns3 =\n endpoint_url = {URL}\ns3api =\n endpoint_url = {URL}"
    },
    "another service": {"config": f"[default]\nservices = s\n[services s]\nsqs =\n  endpoint_url = {URL}\n"},
    "another profile's services": {
        "config": f"[profile p]\nservices = s\n[services s]\ns3=\n endpoint_url={URL}\nsqs=\n endpoint_url=a"
    },
    "services that no profile names": {
        "config": f"[default]\n[services local]\ns3 =\n  endpoint_url = {URL}\n"
    },
    "comments": {"config": f"[default]\n# endpoint_url = {URL}\n ; endpoint_url = {URL}\n"},
    "ignored by the profile": {
        "config": "[default]\nignore_configured_endpoint_urls = true\nendpoint_url = a"
    },
    "not ignored": {"config": "[default]\nignore_configured_endpoint_urls = false\n"},
    "ignored by the variable": LOST["capitals"] | {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true"},
}


@pytest.mark.parametrize("case", LOST)
def test_an_endpoint_that_the_sdk_does_not_read_is_refused(settings, case):
    file = "config" if "config" in LOST[case] else "credentials"
    refusal = settings(**LOST[case], code=INPUT).stderr
    assert f"/{file}" in refusal
    assert "Amazon by mistake" in refusal
    assert URL in settings(**LOST[case], AWS_ENDPOINT_URL=URL).stdout


@pytest.mark.parametrize("case", MEANT_FOR_AMAZON)
def test_an_endpoint_for_something_else_is_no_obstacle(settings, case):
    assert URL not in settings(**MEANT_FOR_AMAZON[case]).stdout


def test_two_files_must_name_the_same_endpoint(settings):
    ours = f"[default]\nendpoint_url = {URL}\n"
    rival = f"[default]\nendpoint_url = {URL}1\n"
    assert URL in settings(config=ours, credentials=ours).stdout
    assert "different endpoints" in settings(config=ours, credentials=rival, code=INPUT).stderr
    assert URL in settings(config=ours, credentials=rival, AWS_ENDPOINT_URL=URL).stdout


OURS, THEIRS = f"endpoint_url = {URL}\n", f"endpoint_url = {URL}1\n"
WITH_SERVICES = f"[default]\n{THEIRS}services = s\n[services s]\ns3 =\n"


@pytest.mark.parametrize(
    ("config", "credentials", "line"),
    [
        (f"{WITH_SERVICES} addressing_style = path\n {OURS}", "", 7),
        (f"[default]\n{OURS}iam =\n {THEIRS}", "", 4),
        (f"[default]\ns3 =\n {OURS}iam =\n a = b\n {THEIRS}[profile other]\n{THEIRS}", "", 6),
        (f"[default]\n[services s]\ns3 =\n {OURS}", "[default]\nservices = s\n", 4),
        (f"[default]\n{THEIRS}[services s]\ns3 =\n {OURS}", "[default]\nservices = s\n", 5),
        (f"[default]\nservices = mino\n[services minio]\ns3 =\n {OURS}", "", 5),
    ],
)
def test_no_other_server_takes_the_place_of_the_one_for_s3(settings, config, credentials, line):
    assert f"line {line} of" in settings(config, credentials, code=INPUT).stderr
    assert f'"{URL}"' in settings(config, credentials, AWS_ENDPOINT_URL=URL).stdout


@pytest.mark.parametrize(
    "config",
    [
        f"{WITH_SERVICES} {OURS} addressing_style = path\n",
        f"[default]\n{OURS}iam =\n {OURS}",
        f"[default]\n iam =\n  {THEIRS} {OURS}",
        f"[default]\ncli_pager =\n{OURS}",
        f"[profile other]\niam =\n[default]\n {OURS}",
        f"[default]\ns3api =\n {OURS}",
        f"[default]\n{OURS}services = s\n[services s]\nsqs =\n {THEIRS}[services t]\ns3 =\n {THEIRS}",
    ],
)
def test_other_endpoints_may_stand_beside_the_one_for_s3(settings, config):
    assert f'"{URL}"' in settings(config).stdout
    assert f'"{URL}"' in settings(config.replace("\n", "\r\n")).stdout
