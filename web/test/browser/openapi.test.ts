/** The API as a program meets it that goes by its OpenAPI document. */

import { Validator } from "@seriousme/openapi-schema-validator";
import { afterAll, beforeAll, expect, test } from "vitest";
import { Cluster } from "./harness";
import { ask } from "./replays";

let cluster: Cluster;
beforeAll(async () => {
  cluster = await Cluster.start();
});
afterAll(() => cluster.stop());

/** The status of a request for a new call. */
async function statusOf(call: object, scheme = "Bearer"): Promise<number> {
  const { origin, hash } = new URL(cluster.link(""));
  const headers = {
    Authorization: `${scheme} ${hash.slice(7)}`,
    "Content-Type": "application/json",
  };
  const body = JSON.stringify(call);
  return (await fetch(`${origin}/api/calls`, { method: "POST", headers, body })).status;
}

test("the document is valid OpenAPI, and has the metrics and the webhook", async () => {
  const document = await ask(cluster, "GET", "openapi.json");
  expect(await new Validator().validate(document)).toEqual({ valid: true });
  expect(Object.keys({ ...document.paths, ...document.webhooks })).toEqual(
    expect.arrayContaining(["/api/metrics", "events"]),
  );
});

test("a new call's numbers have the ranges that the document gives", async () => {
  const { properties } = (await ask(cluster, "GET", "openapi.json")).components.schemas.NewCall;
  for (const field of ["valid_days", "keep_s", "max_viewers"]) {
    const { minimum, maximum = 2 ** 32 - 1 } = properties[field];
    const values = [minimum - 1, minimum, maximum, maximum + 1];
    const statuses = await Promise.all(values.map((it) => statusOf({ [field]: it })));
    expect(statuses, field).toEqual([422, 201, 201, 422]);
  }
});

test("the scheme's case does not matter, and a title must have something to see", async () => {
  expect([await statusOf({}, "bearer"), await statusOf({}, "Basic")]).toEqual([201, 401]);
  expect(await statusOf({ title: "\u200b \0" })).toBe(422);
});

test("calls that are made within a second are listed newest first", async () => {
  const names = ["a", "b", "c", "d", "e", "f"];
  for (const name of names) await ask(cluster, "POST", "calls", { name });
  const first = await ask(cluster, "GET", "calls?limit=3");
  const second = await ask(cluster, "GET", `calls?limit=3&after=${first.next}`);
  expect([...first.calls, ...second.calls].map((it) => it.name)).toEqual(names.reverse());
});
