#!/usr/bin/env python3
"""Prints the ID of each document whose source or routing differs between two indices.

The exit status is 0 if none differs, 1 if any does, and 2 if the comparison is incomplete.
Each URL names an index, and can have a NAME:SECRET@ part. SSL_CERT_FILE names a private CA.
Each index is refreshed first. A credential that may not do that waits for two refresh intervals.
"""

import argparse
import json
import re
import sys
import time
from base64 import b64encode
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from functools import partial
from http.client import HTTPException
from typing import Any, TypeVar
from urllib.error import HTTPError
from urllib.parse import unquote, urlsplit
from urllib.request import Request, urlopen

PAGE_SIZE = 200
TIMEOUT_SECONDS = 120
# An edit reaches the two indices at different times, so a difference must last.
ATTEMPT_COUNT = 3
RETRY_DELAY_SECONDS = 1
BACKOFF_SECONDS = (0.5, 1, 2, 4, 8, 15, 30)
UNIT_SECONDS = {"nanos": 1e-9, "micros": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600, "d": 86400}

DocumentKey = dict[str, str]
JsonObject = dict[str, Any]
Result = TypeVar("Result")


class TransientError(Exception):
    """A failure that a retry can overcome."""


class FatalError(Exception):
    """A failure that ends the comparison."""


class ForbiddenError(FatalError):
    """A request that the credential's role does not allow."""


@dataclass(frozen=True)
class Number:
    """A JSON number with all its digits, which equals neither a string nor a boolean."""

    value: Decimal
    text: str = field(compare=False)


def parse_number(text: str) -> Number:
    return Number(Decimal(text), text)


def encode_json(value: object) -> str:
    if isinstance(value, Number):
        return value.text
    if isinstance(value, list):
        return "[" + ",".join(map(encode_json, value)) + "]"
    if isinstance(value, dict):
        members = (f"{json.dumps(name)}:{encode_json(item)}" for name, item in value.items())
        return "{" + ",".join(members) + "}"
    return json.dumps(value)


def send_request(
    index_url: str, path: str, *body_lines: object, method: str = "POST"
) -> JsonObject:
    """Sends a request to the index's server. `path` can contain `{index}`."""
    url = urlsplit(index_url)
    credential, _, host = url.netloc.rpartition("@")
    headers = {"Content-Type": "application/json"}
    if credential:
        headers["Authorization"] = "Basic " + b64encode(unquote(credential).encode()).decode()
    target = f"{url.scheme}://{host}{path.format(index=url.path.strip('/'))}"
    body = "".join(encode_json(line) + "\n" for line in body_lines).encode()
    request = Request(target, body or None, headers, method=method)
    try:
        with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return dict(json.load(response, parse_int=parse_number, parse_float=parse_number))
    except HTTPError as error:
        message = f"{target} returned {error.code}: {error.read(500).decode(errors='replace')}"
        if error.code == 403:
            raise ForbiddenError(message) from error
        # A scroll is a 404 once its node has failed.
        is_transient = error.code in (408, 429) or error.code >= 500 or path == "/_search/scroll"
        raise (TransientError if is_transient else FatalError)(message) from error
    except (OSError, HTTPException) as error:
        raise TransientError(f"{target} failed: {error}") from error


def call_with_retries(operation: Callable[[], Result]) -> Result:
    for delay_seconds in BACKOFF_SECONDS:
        try:
            return operation()
        except TransientError as error:
            print(f"retrying in {delay_seconds} s: {error}", file=sys.stderr)
            time.sleep(delay_seconds)
    try:
        return operation()
    except TransientError as error:
        raise FatalError(str(error)) from error


def parse_slice(text: str) -> dict[str, int]:
    slice_id, slice_count = map(int, text.split("/"))
    if not 0 <= slice_id < slice_count or slice_count < 2:
        raise argparse.ArgumentTypeError("expected ID/COUNT, with 0 <= ID < COUNT and COUNT >= 2")
    return {"id": slice_id, "max": slice_count}


def fetch_refresh_interval_seconds(index_url: str) -> float:
    """Returns the longest refresh interval of the indices that `index_url` names."""
    path = "/{index}/_settings?include_defaults=true&flat_settings=true"
    intervals = []
    for name, index in send_request(index_url, path, method="GET").items():
        text = (index["defaults"] | index["settings"])["index.refresh_interval"]
        match = re.fullmatch(r"([\d.]+)([a-z]*)", text.strip().lower())
        if not match:
            raise FatalError(
                f"the credential may not refresh index {name}, whose refresh_interval is {text};"
                " allow it to refresh, or set an interval"
            )
        intervals.append(float(match[1]) * UNIT_SECONDS.get(match[2], 1))
    return max(intervals, default=0)


def check_whole_sources(index_url: str) -> None:
    """Raises `FatalError` if the `_source` of an index hides values, which a copy then lacks."""
    for name, index in send_request(index_url, "/{index}/_mapping", method="GET").items():
        source_filter = index["mappings"].get("_source", {})
        if source_filter.get("includes") or source_filter.get("excludes"):
            raise FatalError(
                f"the mapping of {name} hides values from _source, which can be neither copied nor"
                " compared; write each listing whole from its origin, and pass --ignore-hidden"
            )


def refresh_index(index_url: str) -> None:
    """Returns when a scroll sees every earlier write."""
    try:
        shards = send_request(index_url, "/{index}/_refresh")["_shards"]
    except ForbiddenError:
        # The second interval is the time for the periodic refresh itself.
        delay_seconds = 2 * fetch_refresh_interval_seconds(index_url)
        if delay_seconds:
            print(f"waiting {delay_seconds:g} s for a periodic refresh", file=sys.stderr)
            time.sleep(delay_seconds)
        return
    if shards["failed"].value:
        raise TransientError(f"the refresh of {urlsplit(index_url).path} failed on a shard")


def scroll_keys(index_url: str, part: dict[str, int] | None) -> Iterator[list[DocumentKey]]:
    """Yields the ID and the routing of each document of a slice, or of all, a page at a time."""
    search = {"size": PAGE_SIZE, "sort": "_doc", "_source": False} | (
        {"slice": part} if part else {}
    )
    page = send_request(index_url, "/{index}/_search?scroll=5m", search)
    while True:
        shards = page["_shards"]
        if page["timed_out"] or shards["successful"] != shards["total"]:
            raise TransientError(
                f"the scroll of {urlsplit(index_url).path} lacks a shard or timed out"
            )
        if not page["hits"]["hits"]:
            return
        yield [
            {"_id": hit["_id"]} | ({"routing": hit["_routing"]} if "_routing" in hit else {})
            for hit in page["hits"]["hits"]
        ]
        continuation = {"scroll": "5m", "scroll_id": page["_scroll_id"]}
        page = send_request(index_url, "/_search/scroll", continuation)


def fetch_documents(index_url: str, keys: list[DocumentKey]) -> list[JsonObject]:
    documents = send_request(index_url, "/{index}/_mget", {"docs": keys})["docs"]
    for document in documents:
        if "error" in document:
            raise TransientError(f"cannot read document {document['_id']!r}: {document['error']}")
    return list(documents)


@dataclass(frozen=True)
class DocumentPair:
    """The results of a get of `key`, which finds a document of any routing in the key's shard."""

    key: DocumentKey
    source: JsonObject
    destination: JsonObject

    def get_content(self, document: JsonObject) -> object:
        """Returns None unless `document` exists with the routing of the key."""
        exists = document["found"] and document.get("_routing") == self.key.get("routing")
        if exists and "_source" not in document:
            raise FatalError(f"document {self.key['_id']!r} of {document['_index']} has no _source")
        return document["_source"] if exists else None

    def create_conditional_write(self) -> list[object]:
        """Returns bulk lines that apply at any external version, unless an edit comes first."""
        content = self.get_content(self.source)
        if not self.destination["found"]:
            return [{"create": self.key}, content]
        target = self.key | {
            "if_seq_no": self.destination["_seq_no"],
            "if_primary_term": self.destination["_primary_term"],
        }
        return [{"delete": target}] if content is None else [{"index": target}, content]


@dataclass
class Comparison:
    source_url: str
    destination_url: str
    repairs: bool
    keeps_versions: bool
    overwrites: bool
    differing_ids: set[str] = field(default_factory=set)
    unrepaired_ids: set[str] = field(default_factory=set)

    def compare_slice(self, index_url: str, part: dict[str, int] | None) -> None:
        for keys in scroll_keys(index_url, part):
            pairs = self.fetch_differences(keys)
            for _ in range(ATTEMPT_COUNT - 1):
                if pairs:
                    time.sleep(RETRY_DELAY_SECONDS)
                    pairs = self.fetch_differences([pair.key for pair in pairs])
            for pair in pairs:
                if pair.key["_id"] not in self.differing_ids:
                    self.differing_ids.add(pair.key["_id"])
                    print(json.dumps(pair.key["_id"]), flush=True)
            if pairs and self.repairs:
                self.repair_documents(pairs)

    def fetch_differences(self, keys: list[DocumentKey]) -> list[DocumentPair]:
        """Reads the source last, so that no repair is older than the document that it replaces."""
        destinations = call_with_retries(partial(fetch_documents, self.destination_url, keys))
        sources = call_with_retries(partial(fetch_documents, self.source_url, keys))
        return [
            pair
            for pair in map(DocumentPair, keys, sources, destinations)
            if pair.get_content(pair.source) != pair.get_content(pair.destination)
        ]

    def create_versioned_write(self, pair: DocumentPair) -> list[object]:
        """Returns bulk lines that a higher version or tombstone of the destination refuses."""
        content = pair.get_content(pair.source)
        version = pair.source["_version"] if self.keeps_versions and content is not None else 0
        target = pair.key | {"version": version, "version_type": "external_gte"}
        return [{"delete": target}] if content is None else [{"index": target}, content]

    def repair_documents(self, pairs: list[DocumentPair]) -> None:
        """Compares again after each write, because a creation can overtake a client's delete."""
        errors: dict[str, object] = {}
        # A lasting difference does not show which index is behind, so only `overwrites` decides.
        create_retry: Callable[[DocumentPair], list[object]] = (
            DocumentPair.create_conditional_write
            if self.overwrites
            else self.create_versioned_write
        )
        for create_write in [self.create_versioned_write, *[create_retry] * ATTEMPT_COUNT]:
            lines = [line for pair in pairs for line in create_write(pair)]
            send_bulk = partial(send_request, self.destination_url, "/{index}/_bulk", *lines)
            for item in call_with_retries(send_bulk)["items"]:
                errors |= {result["_id"]: result.get("error") for result in item.values()}
            pairs = self.fetch_differences([pair.key for pair in pairs])
            if not pairs:
                return
        for pair in pairs:
            self.unrepaired_ids.add(pair.key["_id"])
            error = encode_json(errors.get(pair.key["_id"]))
            print(f"cannot repair {json.dumps(pair.key)}: {error}", file=sys.stderr)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_url", metavar="SOURCE_URL")
    parser.add_argument("destination_url", metavar="DESTINATION_URL")
    parser.add_argument(
        "--slice", type=parse_slice, metavar="ID/COUNT", help="checks one of COUNT parts, from 0"
    )
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument(
        "--repair",
        action="store_true",
        help="writes or deletes each differing destination document, unless its version is higher",
    )
    modes.add_argument(
        "--ignore-hidden",
        action="store_true",
        help="compares the visible values of a source whose mapping hides others from _source",
    )
    parser.add_argument(
        "--keep-versions",
        action="store_true",
        help="repairs with the _version of the source as the external version, instead of 0",
    )
    parser.add_argument(
        "--overwrite",
        action="store_true",
        help="repairs at any version; only for a source that gets every write first",
    )
    arguments = parser.parse_args()
    if (arguments.keep_versions or arguments.overwrite) and not arguments.repair:
        parser.error("--keep-versions and --overwrite require --repair")
    index_urls = [arguments.source_url, arguments.destination_url]
    comparison = Comparison(
        index_urls[0], index_urls[1], arguments.repair, arguments.keep_versions, arguments.overwrite
    )
    try:
        if not arguments.ignore_hidden:
            call_with_retries(partial(check_whole_sources, arguments.source_url))
        for index_url in index_urls:
            call_with_retries(partial(refresh_index, index_url))
            # A failed request of a scroll can have consumed a page, so the scroll starts again.
            call_with_retries(partial(comparison.compare_slice, index_url, arguments.slice))
    except FatalError as error:
        print(f"the comparison is incomplete: {error}", file=sys.stderr)
        return 2
    summary = f"{len(comparison.differing_ids)} documents differ"
    if arguments.repair:
        summary += f", of which {len(comparison.unrepaired_ids)} could not be repaired"
    print(summary, file=sys.stderr)
    return int(bool(comparison.differing_ids))


if __name__ == "__main__":
    sys.exit(main())
