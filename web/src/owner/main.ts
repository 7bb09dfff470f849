/**
 * The pages of the API: the owner's, `/owner#token=TOKEN`, and the guide's, which shows
 * one call to whoever has its guide's token, `/guide#token=TOKEN`.
 */

import { find, List, setText } from "../dom";
import { keep, kept } from "../storage";
import {
  Api,
  type Call,
  type Export,
  type Limits,
  type Recording,
  type Share,
  STATE_TIMEOUT_MS,
  Unauthorized,
} from "./api";
import { type Actions, CallCard } from "./call";
import { showDeleted } from "./deleted";
import { Pager, pagesFor } from "./pager";
import { RecordingRow } from "./recording";
import { keepFresh, refreshAll } from "./refresh";
import { SEARCHED_PAGES, Search } from "./search";
import { report, showVisit } from "./visit";

/** Where the owner's token is kept, so that it need not stay in the address bar for others to see. */
const STORAGE_KEY = "panorelay-owner";
/** So many calls are shown at first, besides those that have a camera, and each press adds so many. */
const FIRST_CALLS = 10;
const MORE_CALLS = 50;

const link = new URLSearchParams(location.hash.slice(1));
const [linkToken, visit] = [link.get("token"), link.get("visit")];
const calls = find(document, "#calls");
// A new link that is pasted into this tab differs only after the `#`.
window.onhashchange = () => location.reload();
if (location.pathname.endsWith("/guide")) showGuide();
else if (visit) report(showVisit(ownersApi(), visit, (it) => openReport(ownersApi(), it)));
else showOwner();

function ownersApi(): Api {
  return new Api(linkToken || (kept("localStorage", STORAGE_KEY) ?? ""));
}

/** Does what the user has asked for, and shows the result. */
function act(request: Promise<unknown>): void {
  request.catch((error: Error) => alert(error.message)).finally(refreshAll);
}

/** Opens the report on some notes, in which the owner can also change and delete them. */
function openReport({ token }: Api, which: Record<string, string>): void {
  window.open(`report#${new URLSearchParams({ ...which, token })}`, "_blank", "noopener");
}

/** Leaves nothing in a list that the server has not confirmed. */
function withdraw<Item>(list: List<Item>, error: unknown): never {
  if (error instanceof Unauthorized) list.show([]);
  else list.showAsStale();
  throw error;
}

function showGuide(): void {
  const api = new Api(linkToken ?? "");
  const list = new List<Call>(
    calls,
    (call) => call.name,
    (call) => new CallCard(call, true, actionsOf(api, call, "guide")),
  );
  keepFresh("#error", async () => {
    const call = await api
      .request<Call>("GET", "guide", { timeoutMs: STATE_TIMEOUT_MS })
      .catch((error) => withdraw(list, error));
    document.title = `${call.title} · panorelay`;
    list.show([call]);
  });
}

function showOwner(): void {
  const api = ownersApi();
  const form = find<HTMLFormElement>(document, "form");
  const search = new Search(find(document, "#search"));
  bindNewCall(api, form, search);
  showDeleted();
  const cards = new List<Call>(
    calls,
    (call) => call.name,
    (call, index) => cardOf(api, call, index === 0, search),
  );
  const [pager, more] = [new Pager("calls"), find(document, "#more-calls")];
  let wanted = FIRST_CALLS;
  more.onclick = () => {
    wanted += MORE_CALLS;
    refreshAll();
  };
  let listed: Call[] | undefined;
  keepFresh("#error", async () => {
    const pages = pagesFor(wanted) * (search.isOn ? SEARCHED_PAGES : 1);
    listed = await listCalls(api, pager, pages).catch((error) => {
      if (error instanceof Unauthorized) form.hidden = true;
      return withdraw(cards, error);
    });
    const found = listed.filter((call) => search.finds(call.name, call.title));
    const shown = new Set(found.filter((call, index) => index < wanted || hasCamera(call)));
    cards.show(listed.filter((call) => shown.has(call) || cards.isInUse(call)));
    more.hidden = shown.size === found.length && !pager.hasMore;
    search.field.hidden = listed.length < 2 && !search.isOn;
    setText(
      document,
      "#no-match",
      search.isOn && found.length === 0 ? "No call has that title." : "",
    );
    form.hidden = false;
  });
  showRecordings(api, search, (name) => {
    const call = listed?.find((it) => it.name === name);
    if (!call) return !listed || pager.hasMore;
    return hasCamera(call);
  });
}

function hasCamera({ camera }: Call): boolean {
  return Boolean(camera && camera.state !== "ended");
}

/** Lists the calls. A link's token replaces the stored one only once the server has accepted it. */
async function listCalls(api: Api, pager: Pager, wanted: number): Promise<Call[]> {
  const stored = kept("localStorage", STORAGE_KEY);
  try {
    const pages = await pager.load<{ calls: Call[] }>(api, {
      pages: wanted,
      timeoutMs: STATE_TIMEOUT_MS,
    });
    if (location.hash && keep("localStorage", STORAGE_KEY, api.token)) {
      history.replaceState(null, "", location.pathname);
    }
    return pages.flatMap((page) => page.calls);
  } catch (error) {
    if (!(error instanceof Unauthorized) || !stored || stored === api.token) throw error;
    api.token = stored;
    const calls = await listCalls(api, pager, wanted);
    setText(
      document,
      "#fallback",
      "That link does not work, so this page uses the one that you opened before.",
    );
    return calls;
  }
}

/** The title stays in the form until its call has been made. */
function bindNewCall(api: Api, form: HTMLFormElement, search: Search): void {
  const title = find<HTMLInputElement>(form, "[name=title]");
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (form.ariaBusy === "true") return;
    form.ariaBusy = "true";
    setText(form, ".problem", "");
    try {
      const body = { title: title.value, record: new FormData(form).has("record") };
      await api.create("calls", body);
      form.reset();
      search.choose();
    } catch (error) {
      setText(form, ".problem", (error as Error).message);
    }
    form.ariaBusy = "false";
    refreshAll();
  };
}

function showRecordings(api: Api, search: Search, mayHaveCamera: (call: string) => boolean): void {
  const section = find(document, "#recordings");
  const rows = new List<Recording>(find(section, "ul"), pathOf, (it) => rowOf(api, it));
  const [pager, more] = [new Pager("recordings"), find(section, "button")];
  let wanted = 1;
  more.onclick = () => {
    wanted += 1;
    refreshAll();
  };
  keepFresh("#unlisted", async () => {
    type Listing = { recordings: Recording[]; may_be_short: boolean; keep_s: number | null };
    const query = search.call ? `&call=${search.call}` : "";
    const selection = { pages: wanted * (search.isOn ? SEARCHED_PAGES : 1), query };
    const pages = await pager.load<Listing>(api, selection).catch((error) => {
      section.hidden = error instanceof Unauthorized;
      return withdraw(rows, error);
    });
    const recordings = pages
      .flatMap((page) => page.recordings)
      .filter((it) => search.finds(it.call, it.title));
    more.hidden = !pager.hasMore;
    recordings.sort((one, other) => other.began_ms - one.began_ms);
    const [may_be_short, keep_s] = [pages.some((page) => page.may_be_short), pages[0]?.keep_s];
    // A recording that a crash cut short has no end, and yet no camera adds to it.
    rows.show(recordings.map((it) => ({ ...it, ended: it.ended || !mayHaveCamera(it.call) })));
    section.hidden = recordings.length === 0 && !may_be_short && !pager.hasMore && !search.call;
    const warning = "Recordings, or parts of them, may be missing: the archive is down or damaged.";
    setText(section, "#short", may_be_short ? warning : "");
    const life = keep_s ? `Each is deleted ${period(keep_s)} after its end.` : "";
    setText(
      section,
      ".hint",
      search.call && recordings.length === 0 ? "This call has none." : life,
    );
  });
}

/** What the owner and the guide can both do, each under a `path` of their own. */
function actionsOf(api: Api, { title }: Call, path: string): Actions {
  const post = (verb: string) => act(api.request("POST", `${path}/${verb}`));
  const replace =
    "Replace the viewers' link? The old one will let nobody in. Those who are watching stay.";
  const end = `End "${title}" for everyone? The camera is cut off until the call is opened again.`;
  return {
    replaceLink: () => confirm(replace) && post("replace-link"),
    close: () => confirm(end) && post("close"),
    open: () => post("open"),
  };
}

function cardOf(api: Api, call: Call, open: boolean, search: Search): CallCard {
  const path = `calls/${call.name}`;
  const question = `Delete "${call.title}"? Everyone is put out, and its key and the guide's and viewers' links stop working. Its recordings stay, and shared links to them go on working until you revoke them.`;
  const owner = {
    // The next refresh tries again, and says what is wrong.
    loadCodes: () =>
      void api.request<Call>("GET", path).then(
        (whole) => card.show(whole),
        () => {},
      ),
    openReport: () => openReport(api, { call: call.name }),
    rename: (title: string) => {
      const typed = prompt("What should the call be called?", title);
      if (typed === null) return;
      const renamed = api.request<Call>("PATCH", path, { body: { title: typed } });
      // A search for its former title would lose it.
      act(renamed.then((it) => search.isOn && search.choose(it)));
    },
    showRecordings: (call: Call) => {
      search.choose(call);
      card.element.open = false;
      search.field.scrollIntoView();
    },
    remove: (call: Call) => {
      if (!confirm(question)) return;
      const onDeleted = () => {
        card.closeLive();
        showDeleted(call);
      };
      act(api.request("DELETE", path).then(onDeleted));
    },
    limit: (change: Partial<Limits>) => act(api.request("PATCH", path, { body: change })),
  };
  const card: CallCard = new CallCard(call, open, { ...actionsOf(api, call, path), owner });
  return card;
}

function rowOf(api: Api, recording: Recording): RecordingRow {
  const question = (which: string) =>
    `Delete this recording of "${recording.title}" for good? Its notes go too.\n${which}`;
  const shares = `${pathOf(recording)}/shares`;
  const revoke = ({ of_reports }: Share) =>
    of_reports
      ? "Revoke the links in this call's reports, for all its recordings? They stop working at once."
      : "Revoke this link? It stops working at once.";
  const askForFile = () => api.request<Export>("POST", `${pathOf(recording)}/export`);
  return new RecordingRow({
    share: (valid_s) => act(api.create(shares, { valid_s })),
    openReport: () => openReport(api, { call: recording.call, recording: String(recording.id) }),
    shareWithOwner: (valid_s) => {
      const made = api.create<Share>(shares, { valid_s, write_notes: true });
      act(made);
      return made;
    },
    revoke: (share) =>
      confirm(revoke(share)) && act(api.request("DELETE", `${shares}/${share.id}`)),
    // The first answer may only tell of an earlier failure, after which the server tries again.
    makeFile: () =>
      act(askForFile().then((file) => (file.state === "failed" ? askForFile() : file))),
    remove: (which) => confirm(question(which)) && act(api.request("DELETE", pathOf(recording))),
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
