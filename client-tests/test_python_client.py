"""Runs the helpers of opensearch-py against the cluster at WULAN_URL."""

import json
import os
import re
from collections.abc import Iterator
from operator import attrgetter
from pathlib import Path

import pytest
from opensearchpy import OpenSearch, Search, helpers

INDEX = "python-client"
LISTING_COUNT = 2500


def generate_actions() -> Iterator[dict[str, object]]:
    for price in range(LISTING_COUNT):
        title = "sepeda lipat" if price % 5 == 0 else "kamera bekas"
        city = "Depok" if price % 4 == 0 else "Bogor"
        yield {
            "_index": INDEX,
            "_id": f"iklan/{price}",
            "title": title,
            "city": city,
            "price": price,
        }


@pytest.fixture(scope="module", name="client")
def create_loaded_client() -> Iterator[OpenSearch]:
    client = OpenSearch(
        os.environ["WULAN_URL"], http_compress=True, sniff_on_start=True, timeout=60
    )
    properties = {"price": {"type": "long"}, "city": {"type": "keyword"}}
    client.indices.create(
        index=INDEX,
        body={"settings": {"number_of_shards": 4}, "mappings": {"properties": properties}},
    )
    results = helpers.parallel_bulk(client, generate_actions(), chunk_size=300)
    assert [succeeded for succeeded, _ in results] == [True] * LISTING_COUNT
    client.indices.refresh(index=INDEX)
    yield client
    client.indices.delete(index=f"{INDEX}*")
    client.close()


def test_sniffing_finds_every_data_node(client: OpenSearch) -> None:
    data_node_count = client.cluster.health()["number_of_data_nodes"]
    node_names = {client.info()["name"] for _ in range(2 * data_node_count)}
    assert len(node_names) == data_node_count >= 3


def test_bulk_reports_only_invalid_listing(client: OpenSearch) -> None:
    actions = [
        {"_op_type": "update", "_index": INDEX, "_id": "iklan/7", "doc": {"price": price}}
        for price in ("Rp 1.500", 7)
    ]
    success_count, errors = helpers.bulk(client, actions, raise_on_error=False)
    assert success_count == 1
    assert isinstance(errors, list)
    assert [error["update"]["error"]["type"] for error in errors] == ["mapper_parsing_exception"]


def test_scan_returns_each_listing_once(client: OpenSearch) -> None:
    prices = [hit["_source"]["price"] for hit in helpers.scan(client, index=INDEX, size=700)]
    assert sorted(prices) == list(range(LISTING_COUNT))


def test_reindex_copies_matching_listings(client: OpenSearch) -> None:
    target_index = f"{INDEX}-copy"
    helpers.reindex(client, INDEX, target_index, query={"query": {"match": {"title": "sepeda"}}})
    client.indices.refresh(index=target_index)
    assert client.count(index=target_index)["count"] == LISTING_COUNT // 5


def test_search_builder_returns_hits_and_facets(client: OpenSearch) -> None:
    search = Search(using=client, index=INDEX).query("match", title="sepeda").sort("-price")[:2]
    search.aggs.bucket("cities", "terms", field="city")
    response = search.execute()
    assert response.success()
    assert [hit.meta.id for hit in response] == ["iklan/2495", "iklan/2490"]
    facet = {bucket.key: bucket.doc_count for bucket in response.aggregations.cities.buckets}
    assert facet == {"Bogor": 375, "Depok": 125}


def test_each_call_of_the_endpoint_list_succeeds(client: OpenSearch) -> None:
    failures = []
    for name, parameters in json.loads(Path(__file__).with_name("endpoint-calls.json").read_text()):
        if name.startswith(("searchPipeline.", "sm.")):
            continue  # Release 2.5 of the client lacks these calls.
        python_name = re.sub("([A-Z])", r"_\1", name).lower()
        try:
            assert attrgetter(python_name)(client)(**parameters) is not False
        except Exception as error:
            failures.append(f"{name}: {error!r}")
    assert failures == []
