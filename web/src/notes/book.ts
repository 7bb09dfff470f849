/** The notes that one player knows of: those that it has listed, and news of others since. */

import { relayUrl } from "../loading";
import type { Viewer } from "../viewer";
import { type Note, type NoteList, NotesApi, Refused } from "./api";
import { isReplay } from "./shown";

export class Book {
  readonly api: NotesApi;
  /** The folder of the relay that the page names. */
  readonly relay: string;
  /** The last list, and why there is no newer one. */
  listed: NoteList | undefined;
  problem: Error | undefined;
  /** Each note, or null if it is deleted, and when that was learned. */
  private readonly known = new Map<string, { note: Note | null; sinceMs: number }>();
  private readonly listeners: (() => void)[] = [];
  private listing: Promise<void> | undefined;
  /** Whether the recording that is played has been deleted, or its link no longer works. */
  private isWithdrawn = false;

  constructor(
    private readonly element: HTMLElement,
    viewer: Viewer,
  ) {
    this.relay = relayUrl(element.getAttribute("relay") ?? location.origin, location.href).href;
    this.api = new NotesApi(element.getAttribute("call") ?? "", () => {
      const [{ seat }, { relay }] = [viewer.threads, this];
      const others = (seat?.endpoints ?? []).flatMap(({ address, web }) => {
        const host = web?.name ?? address.slice(0, address.lastIndexOf(":"));
        return web ? [`${new URL(relay).protocol}//${host}:${web.http_port}/`] : [];
      });
      const token = seat?.token ?? element.getAttribute("token") ?? "";
      return { relays: [relay, ...others], token, ticket: seat?.ticket };
    });
    viewer.on("change", () => {
      const was = this.isWithdrawn;
      const isOut = viewer.status === "denied" || viewer.reason === "closed";
      // A link that is lost for a moment does not make it work again.
      this.isWithdrawn = isReplay(viewer) && (isOut || (was && viewer.status !== "live"));
      if (this.isWithdrawn !== was) this.tell();
    });
  }

  /** In the order of their moments. */
  get notes(): Note[] {
    if (this.isWithdrawn) return [];
    const notes = [...this.known.values()].flatMap((it) => it.note ?? []);
    return notes.sort((one, other) => one.take - other.take || one.at_s - other.at_s);
  }

  /** Whether asking again would change nothing. */
  get isAbsent(): boolean {
    return this.problem instanceof Refused && this.problem.status === 404;
  }

  onChange(listener: () => void): void {
    this.listeners.push(listener);
  }

  /** Takes in how a note stands, unless that is old news. A deleted note never comes back. */
  learn(id: string, note: Note | null): void {
    this.add(id, note, performance.now());
    this.tell();
  }

  /** Lists the notes again, unless that is under way. */
  refresh(): Promise<void> {
    this.listing ??= this.list().finally(() => {
      this.listing = undefined;
      this.tell();
    });
    return this.listing;
  }

  private async list(): Promise<void> {
    const [askedMs, recording] = [performance.now(), this.element.getAttribute("recording")];
    try {
      this.listed = await this.api.list(
        /^\d+$/.test(recording ?? "") ? `recording=${recording}` : "",
      );
      this.problem = undefined;
      const ids = new Set(this.listed.notes.map((it) => it.id));
      for (const [id, { note, sinceMs }] of this.known) {
        if (note && sinceMs < askedMs && !ids.has(id)) this.known.delete(id);
      }
      for (const note of this.listed.notes) this.add(note.id, note, askedMs);
    } catch (error) {
      this.problem = error as Error;
    }
  }

  private add(id: string, note: Note | null, sinceMs: number): void {
    const old = this.known.get(id)?.note;
    if (old === null || (old && note && old.version > note.version)) return;
    this.known.set(id, { note, sinceMs });
  }

  private tell(): void {
    for (const listener of this.listeners) listener();
  }
}
