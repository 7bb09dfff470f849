/** What an embedding page gives the player may be anything that JavaScript can make. */

import type { Invitation } from "./messages";

/** Far more than a relay shows of a name, and far less than one message holds. */
const MAX_NAME_LENGTH = 256;

const told = new Set<string>();
/** The most complaints that are remembered, and so made. */
const MAX_TOLD = 100;

/** Tells the page's developer of a bad value, once. */
export function complain(what: string): void {
  if (told.has(what) || told.size >= MAX_TOLD) return;
  told.add(what);
  console.error(`panorelay: ${what}`);
}

/** Whether these are all finite numbers. If not, it complains. */
export function areFinite(what: string, ...values: unknown[]): boolean {
  if (values.every(Number.isFinite)) return true;
  complain(`${what} is ignored, since it needs finite numbers and has ${values.map(String)}`);
  return false;
}

/** A value as well-formed text, which is empty if there is none. */
export function cleanText(what: string, value: unknown): string {
  if (typeof (value ?? "") !== "string") complain(`${what} should be a string`);
  return String(value ?? "").replace(/\p{Surrogate}/gu, "");
}

export const cleanName = (name: unknown): string =>
  cleanText("name", typeof name === "string" ? name.slice(0, MAX_NAME_LENGTH) : name);

/** One of the choices, or else undefined. */
function cleanChoice<Choice>(what: string, value: Choice, choices: Choice[]): Choice | undefined {
  if (choices.includes(value)) return value;
  if (value) complain(`${what} should be ${choices.join(" or ")}, and not ${String(value)}`);
  return undefined;
}

export function cleanInvitation(given: Invitation, relay: URL): Invitation {
  return {
    relay: relay.href,
    call: cleanText("call", given.call),
    token: cleanText("token", given.token),
    transport: cleanChoice("transport", given.transport, ["webtransport", "websocket"]),
    delay: cleanChoice("delay", given.delay, ["auto", "shortest"]),
    ...cleanLimits({ maxMbps: given.maxMbps }),
    name: cleanName(given.name),
    guide: Boolean(given.guide),
    video: Boolean(given.video ?? true),
  };
}

/** Overrides, less those that are bad. An infinite one is 0, which means no limit. */
export function cleanLimits<Limits extends object>(limits: Limits): Partial<Limits> {
  const entries = Object.entries(limits ?? {}).flatMap(([name, value]) => {
    if (value === Number.POSITIVE_INFINITY) return [[name, 0]];
    return value !== undefined && areFinite(`the limit ${name}`, value) ? [[name, value]] : [];
  });
  return Object.fromEntries(entries);
}
