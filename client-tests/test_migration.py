"""Runs the migration commands of the manual between two indices of the cluster at WULAN_URL."""

import os
import re
import shlex
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.request import urlopen

import pytest
from opensearchpy import OpenSearch

HOME = Path(__file__).parent.parent
URL = os.environ["WULAN_URL"]
SOURCE = (
    '{"seller":1745932871234567891,"serial":"1745932871234567891",'
    '"area":0.12345678901234567891,"price":1.0}'
)


def run_documented_command(program: str) -> tuple[int, list[str]]:
    """Runs both slices, and returns the higher exit status and the distinct printed words."""
    results = [run_slice(program, slice_id) for slice_id in range(2)]
    words = {word for result in results for word in result.stdout.split()}
    return max(result.returncode for result in results), sorted(words)


def run_slice(program: str, slice_id: int) -> subprocess.CompletedProcess[str]:
    manual = (HOME / "docs/guide/migration.md").read_text()
    match = re.search(rf"^ +({program} (?:.*\\\n)*.*)$", manual, re.M)
    assert match
    command = (
        match[1]
        .replace("\\\n", " ")
        .replace('"id":0', f'"id":{slice_id}')
        .replace("--slice 0/", f"--slice {slice_id}/")
        .replace("http://opensearch:9200/listings", f"{URL}/migration-source")
        .replace("http://wulan:9200/listings", f"{URL}/migration-destination")
    )
    path = f"{HOME}/node_modules/.bin:{os.environ['PATH']}"
    return subprocess.run(
        shlex.split(command),
        cwd=HOME,
        env=os.environ | {"PATH": path},
        capture_output=True,
        text=True,
    )


@pytest.fixture(name="client")
def create_migrated_client() -> Iterator[OpenSearch]:
    client = OpenSearch(URL, timeout=60)
    for name in ("source", "destination"):
        client.indices.create(index=f"migration-{name}", body={"settings": {"number_of_shards": 3}})
    for number in range(4):
        client.index(index="migration-source", id=number, routing="shop", body=SOURCE)
    assert run_documented_command("elasticdump")[0] == 0
    yield client
    client.indices.delete(index="migration-*")


@pytest.mark.usefixtures("client")
def test_copy_keeps_every_digit_and_type() -> None:
    with urlopen(f"{URL}/migration-destination/_source/1?routing=shop") as response:
        assert response.read().decode() == SOURCE
    assert run_documented_command("examples/compare_indices.py")[0] == 0


def test_comparison_lists_changed_missing_and_extra_documents(client: OpenSearch) -> None:
    index = "migration-destination"
    parameters = {"routing": "shop", "version": 1, "version_type": "external_gte"}
    client.index(index=index, id=1, body=SOURCE.replace("891,", "892,", 1), params=parameters)
    client.delete(index=index, id=2, routing="shop")
    client.index(index=index, id="extra", body=SOURCE)

    result = run_documented_command("examples/compare_indices.py")

    assert result == (1, ['"1"', '"2"', '"extra"'])
