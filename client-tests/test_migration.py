"""Runs the migration commands of the manual into the cluster at WULAN_URL.

The source is an index of the server at WULAN_MIGRATION_SOURCE_URL, or else of the same cluster.
"""

import os
import re
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread
from urllib.request import Request, urlopen

import pytest
from opensearchpy import ConflictError, NotFoundError, OpenSearch

HOME = Path(__file__).parent.parent
URL = os.environ["WULAN_URL"]
SOURCE_URL = os.environ.get("WULAN_MIGRATION_SOURCE_URL", URL)
SOURCE_INDEX = "migration-source"
ALIAS = "migration-destination"
SOURCE = (
    '{"seller":1745932871234567891,"serial":"1745932871234567891",'
    '"area":0.12345678901234567891,"price":1.0}'
)
SOURCE_CLIENT = OpenSearch(SOURCE_URL, timeout=60)
CLIENT = OpenSearch(URL, timeout=60)


def run_step(
    step: int,
    source: str = f"{SOURCE_URL}/{SOURCE_INDEX}",
    alias: str = ALIAS,
    options: str = "",
    repairs: bool = True,
) -> tuple[int, list[str]]:
    """Runs each slice of a step, and returns the highest exit status and the distinct words."""
    manual = (HOME / "docs/guide/migration.md").read_text()
    match = re.search(rf"^{step}\. .*\n\n((?: {{7}}.*\n)+)", manual, re.M)
    assert match
    commands = match[1].replace("/listings", f"/{alias}").rstrip() + f" {options}"
    commands = commands if repairs else commands.replace(" --repair", "")
    path = f"{HOME}/node_modules/.bin:{os.environ['PATH']}"
    results = [
        subprocess.run(
            [
                "bash",
                "-ec",
                commands.replace('"id":0', f'"id":{slice_id}').replace(" 0/2", f" {slice_id}/2"),
            ],
            cwd=HOME,
            env=os.environ | {"PATH": path, "SOURCE": source, "WULAN": URL},
            stdout=subprocess.PIPE,
            text=True,
        )
        for slice_id in range(2 if "slice" in commands else 1)
    ]
    words = {word for result in results for word in result.stdout.split()}
    return max(result.returncode for result in results), sorted(words)


def send_event(alias: str, listing_id: object, routing: str, version: int, body: object) -> None:
    """Writes or deletes as step 2 does."""
    parameters = {"routing": routing, "version": version, "version_type": "external"}
    with suppress(ConflictError, NotFoundError):
        if body is None:
            CLIENT.delete(index=alias, id=listing_id, params=parameters)
        else:
            CLIENT.index(index=alias, id=listing_id, body=body, params=parameters)


def write_both_indices(listing_id: object, routing: str, body: object) -> None:
    response = (
        SOURCE_CLIENT.delete(index=SOURCE_INDEX, id=listing_id, routing=routing)
        if body is None
        else SOURCE_CLIENT.index(index=SOURCE_INDEX, id=listing_id, routing=routing, body=body)
    )
    send_event(ALIAS, listing_id, routing, response["_seq_no"] + 1, body)


def copy_index() -> None:
    SOURCE_CLIENT.indices.refresh(index=SOURCE_INDEX)
    assert run_step(3)[0] == 0


def read_source(listing_id: int) -> str:
    with urlopen(f"{URL}/{ALIAS}/_source/{listing_id}?routing=shop") as response:
        return str(response.read().decode())


def list_documents() -> set[tuple[str, int, int]]:
    """Returns the ID, the version and the sequence number of each destination document."""
    response = CLIENT.search(index=ALIAS, body={"version": True, "seq_no_primary_term": True})
    return {(hit["_id"], hit["_version"], hit["_seq_no"]) for hit in response["hits"]["hits"]}


@pytest.fixture(autouse=True)
def create_indices() -> Iterator[None]:
    SOURCE_CLIENT.indices.create(
        index=SOURCE_INDEX, body={"settings": {"number_of_shards": 4, "gc_deletes": "0s"}}
    )
    for number in range(4):
        SOURCE_CLIENT.index(index=SOURCE_INDEX, id=number, routing="shop", body=SOURCE)
    try:
        assert run_step(1)[0] == 0
        # The source forgets its tombstones at once, as OpenSearch does after 60 s.
        CLIENT.indices.put_settings(index=ALIAS, body={"index.gc_deletes": None})
        yield
    finally:
        SOURCE_CLIENT.indices.delete(index="migration-*")
        CLIENT.indices.delete(index="migration-*")


def test_copy_keeps_every_digit_and_type() -> None:
    copy_index()

    assert read_source(1) == SOURCE
    assert run_step(4) == (0, [])


def test_moved_sold_and_recreated_listings_need_no_repair() -> None:
    for number in range(10, 40):
        SOURCE_CLIENT.index(index=SOURCE_INDEX, id=number, routing=f"old-{number}", body=SOURCE)
        write_both_indices(number, f"old-{number}", None)
        write_both_indices(number, f"new-{number}", SOURCE)
    write_both_indices(1, "shop", None)
    copy_index()
    write_both_indices(2, "shop", None)
    write_both_indices(2, "shop", {"price": 2})

    assert run_step(4) == (0, [])
    assert CLIENT.count(index=ALIAS)["count"] == 33


def test_only_a_repair_with_overwrite_overrides_any_version_of_the_destination() -> None:
    copy_index()
    send_event(ALIAS, 0, "other", 100, SOURCE)
    send_event(ALIAS, 1, "shop", 100, SOURCE.replace("891,", "892,", 1))
    send_event(ALIAS, 2, "shop", 100, None)
    SOURCE_CLIENT.delete(index=SOURCE_INDEX, id=3, routing="shop")
    SOURCE_CLIENT.index(index=SOURCE_INDEX, id="missing", body=SOURCE, refresh=True)
    CLIENT.index(index=ALIAS, id="extra", body=SOURCE)
    differences = (1, ['"0"', '"1"', '"2"', '"3"', '"extra"', '"missing"'])
    original_documents = list_documents()

    assert run_step(4, repairs=False) == differences
    assert list_documents() == original_documents

    assert run_step(4, options="--overwrite") == differences

    assert run_step(4) == (0, [])
    assert [read_source(number) for number in range(3)] == [SOURCE] * 3
    assert CLIENT.count(index=ALIAS)["count"] == 4


@pytest.mark.parametrize("options", ["", "--keep-versions"])
def test_repair_keeps_events_that_the_source_has_not_received(options: str) -> None:
    copy_index()
    send_event(ALIAS, 1, "shop", 10, None)
    send_event(ALIAS, 2, "shop", 11, {"price": 50})
    send_event(ALIAS, 4, "shop", 12, {"price": 60})
    original_documents = list_documents()

    assert run_step(4, options=options) == (1, ['"1"', '"2"', '"4"'])

    assert list_documents() == original_documents


def test_repair_corrects_copied_documents_and_keeps_their_version() -> None:
    copy_index()
    SOURCE_CLIENT.index(index=SOURCE_INDEX, id=1, routing="shop", body={"price": 2})
    SOURCE_CLIENT.delete(index=SOURCE_INDEX, id=2, routing="shop", refresh=True)

    assert run_step(4) == (1, ['"1"', '"2"'])

    assert run_step(4) == (0, [])
    assert {version for _, version, _ in list_documents()} == {0}


def test_repair_can_keep_the_versions_of_the_source() -> None:
    parameters = {"routing": "shop", "version": 50, "version_type": "external", "refresh": "true"}
    SOURCE_CLIENT.index(index=SOURCE_INDEX, id=1, body=SOURCE, params=parameters)

    assert run_step(4, options="--keep-versions")[0] == 1

    send_event(ALIAS, 1, "shop", 49, None)
    assert read_source(1) == SOURCE


def test_feed_can_start_at_version_one_after_the_copy() -> None:
    copy_index()

    send_event(ALIAS, 1, "shop", 1, None)

    assert not CLIENT.exists(index=ALIAS, id=1, routing="shop")


def test_later_feed_gets_an_index_that_accepts_its_versions() -> None:
    copy_index()
    write_both_indices(1, "shop", SOURCE)
    for step in (1, 3, 4):
        assert run_step(step, f"{URL}/{ALIAS}", "migration-feed")[0] == 0

    send_event("migration-feed", 1, "shop", 1, None)

    assert CLIENT.count(index="migration-feed")["count"] == 3


def test_filtered_source_keeps_its_mapping_and_is_not_repaired() -> None:
    mapping = {
        "_meta": {"owner": "listings"},
        "_routing": {"required": True},
        "_source": {"excludes": ["phone"]},
        "properties": {"phone": {"type": "keyword"}},
    }
    CLIENT.indices.create(index="migration-hidden", body={"mappings": mapping})
    CLIENT.index(index="migration-hidden", id=1, routing="shop", body={"phone": "0812"})
    source = f"{URL}/migration-hidden"

    assert run_step(1, source, "migration-feed")[0] == 0

    assert CLIENT.indices.get_mapping(index="migration-feed") == {
        "migration-feed-1": {"mappings": mapping}
    }
    assert run_step(4, source, "migration-feed") == (2, [])
    assert run_step(4, source, "migration-feed", "--ignore-hidden", repairs=False) == (1, ['"1"'])


@contextmanager
def start_source_proxy(get_status: Callable[[str], int]) -> Iterator[str]:
    """Yields a URL of the source whose responses have the status `get_status(path)`."""

    class SourceProxy(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, content = get_status(self.path), b"{}"
            # A request can be executed although its response is a 503.
            if status != 403:
                headers = {"Content-Type": "application/json"}
                request = Request(SOURCE_URL + self.path, body, headers, method=self.command)
                with urlopen(request) as response:
                    content = response.read()
            self.send_response(status)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    with HTTPServer(("127.0.0.1", 0), SourceProxy) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}/{SOURCE_INDEX}"
        finally:
            proxy.shutdown()


def test_comparison_retries_unavailable_requests() -> None:
    copy_index()
    failing_paths = {f"/{SOURCE_INDEX}/_refresh", f"/{SOURCE_INDEX}/_mget", "/_search/scroll"}

    def fail_once(path: str) -> int:
        status = 503 if path in failing_paths else 200
        failing_paths.discard(path)
        return status

    with start_source_proxy(fail_once) as source:
        assert (run_step(4, source), failing_paths) == ((0, []), set())


def create_unrefreshed_differences(source_interval: str) -> None:
    copy_index()
    SOURCE_CLIENT.indices.put_settings(
        index=SOURCE_INDEX, body={"refresh_interval": source_interval}
    )
    CLIENT.indices.put_settings(index=ALIAS, body={"refresh_interval": "-1"})
    SOURCE_CLIENT.index(index=SOURCE_INDEX, id="new", body=SOURCE)
    send_event(ALIAS, "sold", "shop", 0, SOURCE)


def refuse_refresh(path: str) -> int:
    return 403 if path.endswith("/_refresh") else 200


def test_comparison_finds_unrefreshed_documents() -> None:
    create_unrefreshed_differences("-1")

    assert run_step(4) == (1, ['"new"', '"sold"'])


def test_reader_waits_for_the_periodic_refresh() -> None:
    create_unrefreshed_differences("3s")

    with start_source_proxy(refuse_refresh) as source:
        assert run_step(4, source) == (1, ['"new"', '"sold"'])


def test_reader_compares_an_index_with_the_default_refresh_interval() -> None:
    copy_index()

    with start_source_proxy(refuse_refresh) as source:
        assert run_step(4, source) == (0, [])


def test_comparison_is_incomplete_if_nothing_refreshes_the_source() -> None:
    create_unrefreshed_differences("-1")

    with start_source_proxy(refuse_refresh) as source:
        assert run_step(4, source) == (2, [])


def test_incomplete_comparison_has_its_own_exit_status() -> None:
    assert run_step(4, f"{SOURCE_URL}/migration-absent") == (2, [])
