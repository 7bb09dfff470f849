/**
 * The pages of `panorelay serve`: the owner's, `/owner#token=TOKEN`, and the guide's, which shows
 * one call to whoever has its guide's token, `/guide#token=TOKEN`.
 */

import { Api, type Call, type Recording } from "./api";
import { CallCard } from "./call";
import { find, List, setText } from "./dom";
import { RecordingRow } from "./recording";

const REFRESH_MS = 2000;
/** Where the owner's token is kept, so that it need not stay in the address bar for others to see. */
const STORAGE_KEY = "panorelay-owner";

const fragment = new URLSearchParams(location.hash.slice(1));
const calls = find(document, "#calls");
// A new link that is pasted into this tab differs only after the `#`.
window.onhashchange = () => location.reload();
const refresh = location.pathname === "/guide" ? showGuide() : showOwner();
void keepFresh();

async function keepFresh(): Promise<void> {
  for (;;) {
    if (!document.hidden) {
      const problem = await refresh().then(
        () => "",
        (error: Error) => error.message,
      );
      setText(document, "#error", problem);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

/** Does what the user has asked for, and shows the result. */
function act(request: Promise<unknown>): void {
  request.then(refresh).catch((error: Error) => alert(error.message));
}

/** Sets the guide's page up, and returns what refreshes it. */
function showGuide(): () => Promise<void> {
  const api = new Api(fragment.get("token") ?? "");
  const list = new List<Call>(
    calls,
    (call) => call.name,
    (call) => new CallCard(call, true, () => replaceLink(api, "guide")),
  );
  return async () => {
    const call = await api.request<Call>("GET", "guide");
    document.title = `${call.title} · panorelay`;
    list.show([call]);
  };
}

/** Sets the owner's page up, and returns what refreshes it. */
function showOwner(): () => Promise<void> {
  const token = fragment.get("token");
  if (token) localStorage.setItem(STORAGE_KEY, token);
  history.replaceState(null, "", location.pathname);
  const api = new Api(localStorage.getItem(STORAGE_KEY) ?? "");

  const form = find<HTMLFormElement>(document, "form");
  form.onsubmit = (event) => {
    event.preventDefault();
    const fields = new FormData(form);
    act(api.request("POST", "calls", { title: fields.get("title"), record: fields.has("record") }));
    find<HTMLInputElement>(form, "[name=title]").value = "";
  };

  const section = find(document, "#recordings");
  const cards = new List<Call>(
    calls,
    (call) => call.name,
    (call, index) => cardOf(api, call, index === 0),
  );
  const rows = new List<Recording>(find(section, "ul"), pathOf, (recording) =>
    rowOf(api, recording),
  );
  return async () => {
    const listed = (await api.request<{ calls: Call[] }>("GET", "calls")).calls;
    cards.show(listed);
    form.hidden = false;
    type Listing = { recordings: Recording[]; may_be_short: boolean; keep_s: number | null };
    const { recordings, may_be_short, keep_s } = await api.request<Listing>("GET", "recordings");
    // A recording that a crash cut short has no end, and yet no camera adds to it.
    const running = listed.filter(({ camera }) => camera && camera.state !== "ended");
    const isOver = (it: Recording) => it.ended || !running.some(({ name }) => name === it.call);
    rows.show(recordings.map((it) => ({ ...it, ended: isOver(it) })));
    section.hidden = recordings.length === 0 && !may_be_short;
    const warning = "Recordings, or parts of them, may be missing: the archive is down or damaged.";
    setText(section, "#short", may_be_short ? warning : "");
    setText(section, ".hint", keep_s ? `Each is deleted ${period(keep_s)} after its end.` : "");
  };
}

function replaceLink(api: Api, path: string): void {
  const question =
    "Replace the viewers' link? The old one will let nobody in. Those who are watching stay.";
  if (confirm(question)) act(api.request("POST", `${path}/replace-link`));
}

function cardOf(api: Api, call: Call, open: boolean): CallCard {
  const path = `calls/${call.name}`;
  const question = `Delete "${call.title}"? Its key and links stop working. Its recordings stay.`;
  const card = new CallCard(call, open, () => replaceLink(api, path), {
    loadCodes: () => act(api.request<Call>("GET", path).then((whole) => card.show(whole))),
    end: () => act(api.request("POST", `${path}/end`)),
    remove: () => confirm(question) && act(api.request("DELETE", path)),
  });
  return card;
}

function rowOf(api: Api, recording: Recording): RecordingRow {
  const question = `Delete this recording of "${recording.title}" for good?`;
  return new RecordingRow({
    makeFile: () => act(api.request("POST", `${pathOf(recording)}/export`)),
    remove: () => confirm(question) && act(api.request("DELETE", pathOf(recording))),
  });
}

function pathOf({ call, id }: Recording): string {
  return `recordings/${call}/${id}`;
}

function period(seconds: number): string {
  const units = { day: 86_400, hour: 3600, minute: 60 };
  const [unit, size] = Object.entries(units).find(([, size]) => seconds >= size) ?? ["second", 1];
  return (seconds / size).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
}
