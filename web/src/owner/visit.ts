/** The page of one visit, `/owner#visit=CALL/TIME`: who came, how the picture was, and why. */

import { find, instantiate, setText } from "../dom";
import { clock } from "../replay/words";
import type { Api, CallSummary } from "./api";
import { type Bar, chart, MINUTE_MS, type Series, timeOf } from "./chart";
import {
  describe,
  explain,
  type Finding,
  nameOf,
  type Quality,
  type Viewer,
  type Visit,
  type VisitPage,
} from "./history";

/** A bar is marked from these on. */
const BAD_LAG_MS = 1000;
const BAD_LOSS = 0.05;
/**
 * A note is dated by when it was filmed, and a visit by when relays saw pictures. So a visit has the notes
 * that are this near, which is half of the least pause between two visits.
 */
const MARGIN_MS = 150_000;

type Axis = readonly [number, number];

/** The address of the visit that a time is in, or else of a call's latest. */
export function visitLink(call: string, timeMs?: number): string {
  return linkWith({ visit: timeMs ? `${call}/${timeMs}` : call });
}

/** A browser that stores nothing has the token only in its address. */
function linkWith(fields: Record<string, string>): string {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  return `#${new URLSearchParams({ ...fields, ...(token && { token }) })}`.replace("%2F", "/");
}

export async function showVisit(
  api: Api,
  path: string,
  openNotes: (which: Record<string, string>) => void,
): Promise<void> {
  const [call = "", time] = path.split("/").map(encodeURIComponent);
  const element = find(document, "#calls").appendChild(instantiate("visit"));
  find<HTMLAnchorElement>(element, ".back").href = linkWith({});
  // A call that has been deleted keeps its visits, and has only its name.
  const titled = api.request<CallSummary>("GET", `calls/${call}`).catch(() => ({ title: call }));
  const { visits } = await api.request<{ visits: Visit[] }>("GET", `visits/${call}?limit=1000`);
  const { title } = await titled;
  document.title = `${title} · panorelay`;
  setText(element, "h2", title);
  const timeMs = time ?? visits[0]?.began_ms;
  if (!timeMs)
    return setText(element, ".summary", "This call has had no visit in the last 30 days.");

  let fromMs = 0;
  const ask = (query: Record<string, string>) =>
    api.request<VisitPage>(
      "GET",
      `visits/${call}/${timeMs}?${new URLSearchParams({ from_ms: String(fromMs), ...query })}`,
    );
  const show = async () => {
    const page = await ask({});
    const viewers = new ViewerList(find(element, ".people"), ask, page);
    showChoice(find(element, "select"), call, visits, page);
    showSummary(element, page, (id) => viewers.search(String(id)));
    const later = find(element, ".later");
    later.hidden = page.next_from_ms === null && fromMs === 0;
    later.textContent = page.next_from_ms ? "Show the next six hours" : "Show the first six hours";
    later.onclick = () => {
      fromMs = page.next_from_ms ?? 0;
      report(show());
    };
    const [from, to] = [page.began_ms - MARGIN_MS, (page.end_ms ?? Date.now()) + MARGIN_MS];
    const during = { from_ms: String(from), to_ms: String(to) };
    find(element, ".report").onclick = () => openNotes({ call, ...during });
    find(element, ".report").hidden = false;
    find(element, ".refresh").hidden = page.end_ms !== null;
    find(element, ".refresh").onclick = () => report(show());
    find(element, ".told").hidden = false;
  };
  await show();
}

/** Shows why a request has failed, until the next succeeds. */
export function report(request: Promise<unknown>): void {
  const explained = request.then(
    () => "",
    (error: Error) => error.message,
  );
  explained.then((text) => setText(document, "#error", text));
}

function showChoice(select: HTMLSelectElement, call: string, visits: Visit[], shown: Visit): void {
  const option = ({ began_ms }: Visit) => {
    const date = new Date(began_ms).toLocaleString(undefined, {
      dateStyle: "medium",
      timeStyle: "short",
    });
    return new Option(date, visitLink(call, began_ms), false, began_ms === shown.began_ms);
  };
  const isListed = visits.some((visit) => visit.began_ms === shown.began_ms);
  select.replaceChildren(...(isListed ? visits : [shown, ...visits]).map(option));
  select.onchange = () => location.assign(select.value);
  select.hidden = false;
}

function showSummary(element: HTMLElement, page: VisitPage, onViewer: (id: number) => void): void {
  const { began_ms, end_ms, record, stays, minutes, findings, events } = page;
  const length = end_ms === null ? "Under way" : clock((end_ms - began_ms) / 1000);
  const came = `${stays.toLocaleString()} ${stays === 1 ? "stay" : "stays"}`;
  setText(element, ".summary", `${length} · ${came} · ${record ? "Recorded" : "Not recorded"}`);
  setText(
    element,
    ".short",
    page.may_be_short ? "Some of this visit's history may be missing." : "",
  );
  const verdict = minutes.length === 0 ? "No minute of it has been noted." : "Nothing went wrong.";
  setText(element, ".verdict", findings.length > 0 ? "" : verdict);
  find(element, ".findings").replaceChildren(...findings.map((it) => findingRow(it, onViewer)));

  const [axis, bars] = [axisOf(page), barsOf(minutes)];
  const camera: Series[] = [
    {
      title: "Width",
      bars: bars((it) => [it.width, it.problems.includes("short_tiler")]),
      scale: 1,
      format: (pixels) => `${pixels} px`,
    },
    {
      title: "Lag",
      bars: bars((it) => [it.lag_ms, (it.lag_ms ?? 0) >= BAD_LAG_MS]),
      scale: 2 * BAD_LAG_MS,
      format: seconds,
    },
    { title: "Problems", bars: bars((it) => [it.problems.length, true]), scale: 1, format: String },
  ];
  const draw = (series: Series[]) => series.map((it) => chart(it, axis));
  find(element, ".camera .charts").replaceChildren(...draw(camera));
  find(element, ".audience .charts").replaceChildren(...draw(qualitySeries(minutes)));
  const line = (event: (typeof events)[number]) => {
    const item = document.createElement("li");
    item.textContent = `${new Date(event.time_ms).toLocaleTimeString()} · ${describe(event)}`;
    return item;
  };
  find(element, ".events").replaceChildren(...events.map(line));
}

function findingRow(finding: Finding, onViewer: (id: number) => void): HTMLElement {
  const [row, [what, advice], { participant }] = [
    instantiate("finding"),
    explain(finding),
    finding,
  ];
  setText(row, "strong", what);
  setText(row, ".hint", `${timeOf(finding.from_ms)} to ${timeOf(finding.to_ms)}. ${advice}`);
  find(row, "button").hidden = participant === null;
  find(row, "button").onclick = () => participant !== null && onViewer(participant);
  return row;
}

function axisOf({ began_ms, minutes }: VisitPage): Axis {
  return [minutes[0]?.time_ms ?? began_ms, (minutes.at(-1)?.time_ms ?? began_ms) + MINUTE_MS];
}

/** Gives what makes a bar of each minute, from its value and whether that is bad. */
function barsOf<Minute extends Quality>(minutes: readonly Minute[]) {
  return (read: (minute: Minute) => [number | null, boolean?]): Bar[] =>
    minutes.map((minute) => {
      const [value, isBad] = read(minute);
      return { timeMs: minute.time_ms, value, isBad };
    });
}

const seconds = (ms: number) => `${(ms / 1000).toFixed(1)} s`;
const percent = (share: number) => `${Math.round(100 * share)}%`;

function qualitySeries(minutes: readonly Quality[]): Series[] {
  const bars = barsOf(minutes);
  const mbps = (rate: number) => `${rate.toFixed(1)} Mbit/s`;
  return [
    { title: "Bitrate", bars: bars((it) => [it.mbps]), scale: 1, format: mbps },
    { title: "Sharpness", bars: bars((it) => [it.sharpness]), scale: 1, format: percent },
    { title: "Frozen", bars: bars((it) => [it.frozen_ms, true]), scale: 5000, format: seconds },
    {
      title: "Loss",
      bars: bars((it) => [it.loss, it.loss >= BAD_LOSS]),
      scale: 0.2,
      format: percent,
    },
  ];
}

/** Those who came, a page at a time. */
class ViewerList {
  private readonly field: HTMLInputElement;
  /** Counts the requests, so that an old answer never follows a newer. */
  private asked = 0;

  constructor(
    private readonly element: HTMLElement,
    private readonly ask: (query: Record<string, string>) => Promise<VisitPage>,
    first: VisitPage,
  ) {
    this.field = find(element, "input");
    this.field.value = "";
    find(element, "form").onsubmit = (event) => {
      event.preventDefault();
      this.load({ search: this.field.value });
    };
    this.show(first, { search: "" });
  }

  search(text: string): void {
    this.field.value = text;
    this.element.scrollIntoView();
    this.load({ search: text });
  }

  private load(query: Record<string, string>): void {
    const number = ++this.asked;
    report(this.ask(query).then((page) => number === this.asked && this.show(page, query)));
  }

  private show(page: VisitPage, query: Record<string, string>): void {
    const [list, more] = [find(this.element, ".list"), find(this.element, ".more")];
    const isSought = (viewer: Viewer) => String(viewer.id) === query.search;
    if (!query.after) list.replaceChildren();
    list.append(...page.viewers.map((it) => viewerRow(it, axisOf(page), isSought(it))));
    const nobody = query.search ? "Nobody of that name came." : "Nobody came.";
    setText(this.element, ".nobody", list.childElementCount > 0 ? "" : nobody);
    more.hidden = page.next === null;
    more.onclick = () => this.load({ ...query, after: String(page.next) });
  }
}

function viewerRow(viewer: Viewer, axis: Axis, open: boolean): HTMLElement {
  const row = instantiate<HTMLDetailsElement>("viewer");
  const { id, name, joined_ms, is_present, stays, minutes } = viewer;
  const count = (all: readonly { freezes: number }[]) =>
    all.reduce((sum, it) => sum + it.freezes, 0);
  const freezes = Math.max(count(stays), count(minutes));
  const facts = [
    name && viewer.viewer,
    `Came at ${timeOf(joined_ms)}`,
    is_present ? "still there" : `stayed ${clock(viewer.seconds)}`,
    freezes > 0 && `${freezes} ${freezes === 1 ? "freeze" : "freezes"}`,
    stays.some((stay) => stay.loss >= BAD_LOSS) && "high loss",
  ];
  setText(row, "strong", nameOf(id, name || viewer.viewer));
  setText(row, "summary .hint", facts.filter(Boolean).join(" · "));
  row.ontoggle = () => {
    const charts = minutes.length > 0 ? qualitySeries(minutes).map((it) => chart(it, axis)) : [];
    find(row, ".charts").replaceChildren(...charts);
    const why =
      "No minute of this viewer is kept. Of over 100 viewers, only those who fared worst have any.";
    setText(row, ".none", minutes.length > 0 ? "" : why);
  };
  row.open = open;
  return row;
}
