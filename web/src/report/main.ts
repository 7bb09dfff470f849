/** A visit's notes, to print: `/report#call=NAME&recording=ID&token=TOKEN`, or with `from_ms` and `to_ms`. */

import { find, instantiate, setText } from "../dom";
import { mayChange, type Note, type NoteList, NotesApi } from "../notes/api";
import { Draft } from "../notes/draft";
import { keep, kept } from "../storage";
import { expiryOf } from "../token";

/** How many notes' pictures are fetched at once. */
const AT_ONCE = 4;
const TOKEN_KEY = "panorelay:report";

const settings = new URLSearchParams(`${location.search}&${location.hash.slice(1)}`);
const call = settings.get("call") ?? "";
const token = settings.get("token") ?? kept("sessionStorage", TOKEN_KEY) ?? "";
const isFilter = ([name]: [string, string]) => ["recording", "from_ms", "to_ms"].includes(name);
const query = String(new URLSearchParams([...settings].filter(isFilter)));
// A proxy may have put the relay under a path.
const api = new NotesApi(call, () => ({ relays: [new URL(".", location.href).href], token }));
const shown = new Set<Note>();
const complain = (what: string) => (error: Error) =>
  setText(document, "#problem", `${what}: ${error.message}.`);

// A browser prints the page's address on each sheet, and the token may be the owner's.
keep("sessionStorage", TOKEN_KEY, token);
settings.delete("token");
history.replaceState(null, "", `${location.pathname}#${settings}`);
window.onhashchange = () => location.reload();
show().catch((error) => {
  setText(document, "#summary", "");
  complain("The notes cannot be listed")(error);
});

async function show(): Promise<void> {
  const list = await api.list(query);
  document.title = `${list.title} · Report`;
  setText(document, "h1", list.title);
  if (list.no_recording) throw new Error("this recording has been deleted, or the link is wrong");
  setText(document, "#links", lifeOfLinks(list.notes));
  for (const note of list.notes) shown.add(note);
  const rows = list.notes.map((note) => ({ note, row: rowOf(note, list) }));
  find(document, "#notes").append(...rows.map((it) => it.row));
  enable("#csv", () => download().catch(complain("There is no CSV")));
  setText(document, "#summary", "Fetching the pictures…");
  const fetchNext = async () => {
    for (let next = rows.shift(); next; next = rows.shift())
      await showPictures(next.row, next.note).catch(complain("Some pictures are missing"));
  };
  await Promise.all(Array.from({ length: AT_ONCE }, fetchNext));
  setText(document, "#summary", summaryOf([...shown]));
  enable("#print", () => print());
}

function enable(selector: string, onclick: () => void): void {
  Object.assign(find(document, selector), { disabled: false, onclick });
}

function summaryOf(notes: readonly Note[]): string {
  if (notes.length === 0) return "There are no notes.";
  const times = notes.map((it) => it.time_ms);
  const format = new Intl.DateTimeFormat(undefined, { dateStyle: "long", timeStyle: "short" });
  const span = format.formatRange(Math.min(...times), Math.max(...times));
  return `${notes.length} ${notes.length === 1 ? "note" : "notes"} · ${span}`;
}

/** Whoever is handed the report cannot otherwise tell that its links may last only a day. */
function lifeOfLinks(notes: readonly Note[]): string {
  const tokens = notes.map((it) => new URLSearchParams(it.link?.split("#")[1]).get("token"));
  const ends = tokens.flatMap((it) => expiryOf(it) ?? []);
  if (ends.length === 0) return "";
  const format = { dateStyle: "medium", timeStyle: "short" } as const;
  const end = new Date(Math.min(...ends)).toLocaleString(undefined, format);
  return `Its links work until ${end}, unless they are revoked.`;
}

function directionOf({ yaw_deg, pitch_deg }: Note): string {
  const angle = (deg: number, more: string, less: string) =>
    `${Math.abs(deg).toFixed()}° ${deg < 0 ? less : more}`;
  return `${angle(yaw_deg, "right", "left")}, ${angle(pitch_deg, "up", "down")}`;
}

function rowOf(note: Note, list: NoteList): HTMLElement {
  const row = instantiate("note");
  const time = new Date(note.time_ms).toLocaleString(undefined, {
    dateStyle: "medium",
    timeStyle: "medium",
  });
  setText(row, ".text", note.text);
  setText(row, "bdi", note.author || "No name");
  setText(row, ".facts span", note.has_snapshot ? `${time} · ${directionOf(note)}` : time);
  Object.assign(find(row, "a"), { href: note.link ?? "", hidden: !note.link });
  find(row, ".tools").hidden = !mayChange(list, note);
  bindTools(row, note);
  return row;
}

/** A row changes in its place, so that what is being typed in the others stays. */
function bindTools(row: HTMLElement, listed: Note): void {
  const field = find<HTMLTextAreaElement>(row, "textarea");
  let [note, draft] = [listed, undefined as Draft | undefined];
  const draw = (problem = "") => {
    field.hidden = find(row, ".cancel").hidden = !draft;
    find(row, ".text").hidden = find(row, ".erase").hidden = Boolean(draft);
    for (const button of row.querySelectorAll("button"))
      button.ariaDisabled = String(field.readOnly);
    setText(row, ".text", note.text);
    setText(row, ".edit", field.readOnly ? "Saving…" : draft ? "Save" : "Change");
    setText(row, ".problem", problem);
  };
  const save = async (written: Draft) => {
    [written.text, field.readOnly] = [field.value, true];
    draw();
    const outcome = await written.save(api).catch((error: Error) => error);
    field.readOnly = false;
    if (outcome instanceof Error) return draw(outcome.message);
    // A note that was deleted meanwhile is added anew, and its pictures are gone.
    if (outcome.id !== note.id) find(row, ".pictures").replaceChildren();
    [note, draft] = [outcome, undefined];
    draw();
  };
  find(row, ".edit").onclick = () => {
    if (field.readOnly) return;
    if (draft) return save(draft);
    [draft, field.value] = [Draft.ofChange(note), note.text];
    draw();
    return field.focus();
  };
  find(row, ".cancel").onclick = () => {
    if (field.readOnly) return;
    const doubt = draft?.mayBeSaved ? "The change may have been saved. A reload shows that." : "";
    [note, draft] = [draft?.note ?? note, undefined];
    draw(doubt);
    find(row, ".edit").focus();
  };
  find(row, ".erase").onclick = async () => {
    if (!confirm("Delete this note and its pictures for good?")) return;
    try {
      await api.delete(note);
      row.remove();
      shown.delete(listed);
      setText(document, "#summary", summaryOf([...shown]));
    } catch (error) {
      draw(`The note is not deleted: ${(error as Error).message}.`);
    }
  };
}

async function showPictures(row: HTMLElement, note: Note): Promise<void> {
  for (const kind of (["snapshot", "photo"] as const).filter((it) => note[`has_${it}`])) {
    const [src, alt] = [URL.createObjectURL(await api.picture(note, kind)), `The note's ${kind}`];
    const image = find(row, ".pictures").appendChild(Object.assign(new Image(), { src, alt }));
    await new Promise((resolve) => Object.assign(image, { onload: resolve, onerror: resolve }));
  }
}

async function download(): Promise<void> {
  const href = URL.createObjectURL(await api.csv(query));
  Object.assign(document.createElement("a"), { href, download: `${call}-notes.csv` }).click();
}
