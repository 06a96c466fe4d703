// A cluster of real processes that a test may damage. Its ports are among the 20 that
// bin/with-cluster has reserved.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Client } from "@opensearch-project/opensearch";
import { CLUSTER_URL } from "./cluster.js";

const FIRST_HTTP_PORT = Number(new URL(CLUSTER_URL).port) + 10;

/** Three masters and three data nodes, named master-0 to master-2 and data-0 to data-2. */
export class ProcessCluster {
  #directory = mkdtempSync(join(tmpdir(), "wulan-status-"));
  /** @type {{name: string, http: string, pid_file: string}[]} */
  #nodes = [];

  startNodes() {
    this.#runLauncher("start", `--http-port=${FIRST_HTTP_PORT}`, "--heap=256m");
    this.#nodes = JSON.parse(readFileSync(join(this.#directory, "cluster.json"), "utf8")).nodes;
  }

  /** @param {string} name */
  getUrl(name) {
    return this.#findNode(name).http;
  }

  /** @param {string} name */
  createClient(name) {
    return new Client({ node: this.getUrl(name), requestTimeout: 120_000, agent: false });
  }

  /**
   * @param {string} name
   * @param {NodeJS.Signals} signal
   */
  sendSignal(name, signal) {
    process.kill(Number(readFileSync(this.#findNode(name).pid_file, "utf8")), signal);
  }

  deleteCluster() {
    this.#runLauncher("stop");
    rmSync(this.#directory, { recursive: true });
  }

  /** @param {string} name */
  #findNode(name) {
    const node = this.#nodes.find((node) => node.name === name);
    if (!node) throw new Error(`the cluster has no node with the name ${name}`);
    return node;
  }

  /** @param {string[]} commandArguments */
  #runLauncher(...commandArguments) {
    execFileSync("bin/wulan", ["cluster", ...commandArguments, "--dir", this.#directory], {
      env: { ...process.env, WULAN_SKIP_BUILD: "1" },
    });
  }
}
