/**
 * The certificates of a relay that no authority vouches for. It shows a new one each week, which
 * follows from its public key: the twin of `crates/transport/src/tls/weekly.rs`.
 */

const DAY_MS = 86_400_000;
const MARGIN_DAYS = 3;
const ECDSA_WITH_SHA256 = "300a06082a8648ce3d040302";
const NAME = "30143112301006035504030c0970616e6f72656c6179";
const NO_AUTHORITY = "a30d300b30090603551d1304023000";

/** What to pin: last week's, this week's and the next, because the relay's clock may differ. */
export function weeklyHashes(key: string, nowMs: number): Promise<ArrayBuffer[]> {
  const week = Math.floor(nowMs / (7 * DAY_MS));
  const hash = (offset: number) => crypto.subtle.digest("SHA-256", certificate(key, week + offset));
  return Promise.all([-1, 0, 1].map(hash));
}

function certificate(key: string, week: number): Uint8Array<ArrayBuffer> {
  const dates = date(week * 7 - MARGIN_DAYS) + date(week * 7 + 7 + MARGIN_DAYS);
  const serial = `020701${week.toString(16).padStart(4, "0")}${key.slice(-8)}`;
  const body = `a003020102${serial}${ECDSA_WITH_SHA256}${NAME}301e${dates}${NAME}${key}`;
  const whole = `3081ea3081d0${body}${NO_AUTHORITY}${ECDSA_WITH_SHA256}0309003006020101020101`;
  return Uint8Array.from(whole.match(/../g) ?? [], (pair) => Number.parseInt(pair, 16));
}

/** The midnight that starts a day, as a UTCTime in hexadecimal. */
function date(day: number): string {
  const text = `${new Date(day * DAY_MS).toISOString().slice(2, 10).replaceAll("-", "")}000000Z`;
  return `170d${Array.from(text, (letter) => letter.charCodeAt(0).toString(16)).join("")}`;
}
