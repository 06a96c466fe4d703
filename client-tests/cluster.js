// The cluster under test, which bin/test-clients starts: at least three data nodes.

import { Client } from "@opensearch-project/opensearch";

export const CLUSTER_URL = process.env.WULAN_URL ?? "";
if (!CLUSTER_URL) throw new Error("WULAN_URL is not set; run these tests with bin/test-clients");

/** @param {import("@opensearch-project/opensearch").ClientOptions} [options] */
export function createClient(options) {
  return new Client({ node: CLUSTER_URL, ...options });
}
