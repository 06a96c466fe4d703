#!/usr/bin/env python3
"""Prints the ID of each document that differs between two indices, and exits with 1 if any does.

Each URL names an index, and can have a NAME:SECRET@ part. SSL_CERT_FILE names a private CA.
"""

import argparse
import json
import sys
import time
from base64 import b64encode
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from typing import Any
from urllib.parse import unquote, urlsplit
from urllib.request import Request, urlopen

PAGE_SIZE = 200
TIMEOUT_SECONDS = 120
# An edit reaches the two indices at different times, so a difference must last.
ATTEMPT_COUNT = 3
RETRY_DELAY_SECONDS = 1

DocumentKey = dict[str, str]


@dataclass(frozen=True)
class Number:
    """A JSON number with all its digits, which equals neither a string nor a boolean."""

    value: Decimal


def parse_number(text: str) -> Number:
    return Number(Decimal(text))


def send_request(index_url: str, method: str, path: str, body: object) -> dict[str, Any]:
    """Sends a request to the index's server. `path` can contain `{index}`."""
    url = urlsplit(index_url)
    credential, _, host = url.netloc.rpartition("@")
    headers = {"Content-Type": "application/json"}
    if credential:
        headers["Authorization"] = "Basic " + b64encode(unquote(credential).encode()).decode()
    target = f"{url.scheme}://{host}{path.format(index=url.path.strip('/'))}"
    request = Request(target, json.dumps(body).encode(), headers, method=method)
    with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return dict(json.load(response, parse_int=parse_number, parse_float=parse_number))


def parse_slice(text: str) -> dict[str, int]:
    slice_id, slice_count = map(int, text.split("/"))
    if not 0 <= slice_id < slice_count or slice_count < 2:
        raise argparse.ArgumentTypeError("expected ID/COUNT, with 0 <= ID < COUNT and COUNT >= 2")
    return {"id": slice_id, "max": slice_count}


def scroll_keys(index_url: str, part: dict[str, int] | None) -> Iterator[list[DocumentKey]]:
    """Yields the ID and the routing of each document of a slice, or of all, a page at a time."""
    search = {"size": PAGE_SIZE, "sort": "_doc", "_source": False} | (
        {"slice": part} if part else {}
    )
    page = send_request(index_url, "POST", "/{index}/_search?scroll=5m", search)
    while True:
        shards = page["_shards"]
        if page["timed_out"] or shards["successful"] != shards["total"]:
            sys.exit(f"the scroll of {urlsplit(index_url).path} lacks a shard or timed out")
        if not page["hits"]["hits"]:
            return
        yield [
            {"_id": hit["_id"]} | ({"routing": hit["_routing"]} if "_routing" in hit else {})
            for hit in page["hits"]["hits"]
        ]
        continuation = {"scroll": "5m", "scroll_id": page["_scroll_id"]}
        page = send_request(index_url, "POST", "/_search/scroll", continuation)


def fetch_contents(index_url: str, keys: list[DocumentKey]) -> list[object]:
    documents = send_request(index_url, "POST", "/{index}/_mget", {"docs": keys})["docs"]
    for document in documents:
        if "error" in document:
            sys.exit(f"cannot read document {document['_id']!r}: {document['error']}")
    return [
        [document.get(name) for name in ("found", "_version", "_routing", "_source")]
        for document in documents
    ]


def find_differences(index_urls: list[str], keys: list[DocumentKey]) -> list[DocumentKey]:
    for attempt in range(ATTEMPT_COUNT):
        if keys:
            time.sleep(RETRY_DELAY_SECONDS if attempt else 0)
            first, second = (fetch_contents(url, keys) for url in index_urls)
            keys = [key for key, a, b in zip(keys, first, second, strict=True) if a != b]
    return keys


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index_urls", nargs=2, metavar="INDEX_URL")
    parser.add_argument(
        "--slice", type=parse_slice, metavar="ID/COUNT", help="checks one of COUNT parts, from 0"
    )
    arguments = parser.parse_args()
    index_urls = arguments.index_urls
    differing_ids: set[str] = set()
    for index_url in index_urls:
        for keys in scroll_keys(index_url, arguments.slice):
            differing_ids.update(key["_id"] for key in find_differences(index_urls, keys))
    for document_id in sorted(differing_ids):
        print(json.dumps(document_id))
    print(f"{len(differing_ids)} documents differ", file=sys.stderr)
    return int(bool(differing_ids))


if __name__ == "__main__":
    sys.exit(main())
