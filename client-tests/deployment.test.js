import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { StatefulSet } from "kubernetes-models/apps/v1";
import { PodDisruptionBudget } from "kubernetes-models/policy/v1";
import { Service } from "kubernetes-models/v1";
import { parse, parseAllDocuments } from "yaml";

/** @type {Record<string, new (data: any) => {validate(): void}>} */
const MODELS = { StatefulSet, PodDisruptionBudget, Service };

/** @type {any[]} */
const resources = parse(
  readFileSync("deploy/kubernetes/kustomization.yaml", "utf8"),
).resources.flatMap((/** @type {string} */ name) =>
  parseAllDocuments(readFileSync(`deploy/kubernetes/${name}`, "utf8")).map((document) =>
    document.toJS(),
  ),
);

test("each Kubernetes resource matches the schema of its kind", () => {
  assert.equal(resources.length, 5);
  for (const resource of resources) {
    new MODELS[resource.kind](resource).validate();
  }
});

test("the pods pass only options that a node has", () => {
  const help = execFileSync("bin/wulan", ["node", "--help"], { encoding: "utf8" });
  const options = resources
    .filter((resource) => resource.kind === "StatefulSet")
    .flatMap((resource) => resource.spec.template.spec.containers[0].args.slice(1));
  assert.notEqual(options.length, 0);
  for (const option of options) {
    assert.ok(help.includes(`${option.split("=")[0]}=`), option);
  }
});
