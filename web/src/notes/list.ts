/** The tab that lists the notes, and what a click on one does. */

import { askIn, find, instantiate, List, setText, type View } from "../dom";
import type { Gap } from "../replay/timeline";
import type { Replay } from "../replay/viewer";
import { LOOK_HERE_MS } from "../room/room";
import { reword, worded } from "../strings";
import type { Viewer } from "../viewer";
import { mayChange, type Note } from "./api";
import type { Book } from "./book";
import { Editor } from "./editor";
import { canvasOf } from "./pictures";
import { showMarks, showPins, spotOf } from "./pins";
import { isReplay } from "./shown";
import type { Unfinished } from "./unfinished";

/** How long a note that has just been written stays in the live picture. */
const NEWS_MS = 10_000;
/** A moment that is so little beyond a replay's end is shown by its last frame. */
const SAVING_S = 1;
/** A note on the first frame after a gap must not fall into it. */
const ROUNDING_S = 0.001;
const PICTURE_PX = 1600;
const UNPLAYABLE = "You cannot play its moment. That is from before you came, or is not saved.";

/** The note for which a player has gone back in its call. That gives it a new viewer. */
const sought = new WeakMap<Node, Note>();

/** Where a note's moment is on the time line, unless the viewer has no picture of it. */
function playableTime(replay: Replay, { take, at_s }: Note): number | undefined {
  const timeS = replay.timeOf(take, at_s);
  if (timeS === undefined || timeS > replay.duration + SAVING_S) return undefined;
  const atS = timeS + ROUNDING_S;
  const lacks = (it: Gap) => it.cause === "unsaved" && it.startS <= atS && atS < it.endS;
  return replay.gaps.some(lacks) ? undefined : timeS;
}

export class NoteTab {
  readonly editor: Editor;
  private selected: string | undefined;
  /** Until when each new note shows. */
  private readonly fresh = new Map<string, number>();
  private readonly rows: List<Note>;
  private readonly drawPins: () => void;

  constructor(
    private readonly player: HTMLElement,
    private readonly viewer: Viewer,
    private readonly book: Book,
    unfinished: Unfinished,
    /** Opens the panel at this tab, or closes it. */
    private readonly setOpen: (isOpen: boolean) => void,
  ) {
    const tab = find(player, "#notes-tab");
    this.editor = new Editor(tab, viewer, book, unfinished, (saved) => {
      if (saved) this.selected = saved.id;
      // Whoever has turned to something else while it was saved may be typing there.
      if (!saved) setOpen(true);
      this.show();
      if (!this.editor.isOpen) this.part(".add").focus();
    });
    this.rows = new List(
      this.part(".log"),
      (note) => note.id,
      () => this.row(),
    );
    const open = (note: Note) => {
      setOpen(true);
      this.select(note);
    };
    const isHeld = ({ id }: Note) =>
      !isReplay(viewer) && performance.now() < (this.fresh.get(id) ?? 0);
    this.drawPins = showPins(find(player, ".pins"), [viewer, book], isHeld, open);
    if (isReplay(viewer)) {
      showMarks(player, viewer, book, (note) => this.select(note));
      viewer.on("time", () => this.goToSought());
      this.goToSought();
    }
    this.part(".add").onclick = () => this.add();
    book.onChange(() => this.show());
    viewer.room.on("change", () => this.showTools());
    viewer.on("change", () => this.showTools());
    this.show();
  }

  /** Whether the user may write, as far as is known. */
  get mayWrite(): boolean {
    const { room, status } = this.viewer;
    const isAllowed = room.maySpeak || this.book.listed?.may_write;
    return Boolean(isAllowed) && !room.view?.muted && status === "live" && !this.book.isAbsent;
  }

  add(): void {
    const isResumed = this.editor.resume();
    this.show();
    if (isResumed || !this.mayWrite) return;
    this.setOpen(false);
    void this.editor.add(find(this.player, ".aim"));
  }

  /** Has a note show in the live picture for a while. */
  hold(note: Note): void {
    this.fresh.set(note.id, performance.now() + NEWS_MS);
    this.drawPins();
  }

  private select(note: Note): void {
    const { viewer } = this;
    this.selected = note.id;
    viewer.eye.moveTo(spotOf(note), LOOK_HERE_MS);
    if (isReplay(viewer)) {
      const timeS = playableTime(viewer, note);
      if (timeS === undefined) this.setOpen(true);
      else [viewer.paused, viewer.currentTime] = [true, timeS];
    }
    this.hold(note);
    this.show();
    this.part(".log").querySelector("[aria-expanded=true]")?.scrollIntoView({ block: "nearest" });
  }

  private goToSought(): void {
    const note = sought.get(this.player.getRootNode());
    if (!note || !isReplay(this.viewer) || this.viewer.duration === 0) return;
    sought.delete(this.player.getRootNode());
    // The replay is still choosing where to begin.
    queueMicrotask(() => this.select(note));
  }

  private show(): void {
    const { notes, problem, listed } = this.book;
    this.part(".log").hidden = this.editor.isOpen;
    this.rows.show(notes);
    const empty = listed ? "No notes yet." : "Loading…";
    const state = problem ? `Notes cannot be listed: ${problem.message}.` : notes[0] ? "" : empty;
    setText(this.player, "#notes-tab .empty", this.editor.isOpen ? "" : state);
    this.showTools();
  }

  private showTools(): void {
    this.part(".tools").hidden = this.editor.isOpen;
    this.part(".add").hidden = !this.mayWrite;
  }

  private row(): View<Note> {
    const [{ viewer, book, player }, element] = [this, instantiate("note", this.player)];
    let [isNew, pictured] = [true, 0];
    const show = (note: Note) => {
      if (isNew) reword(element);
      isNew = false;
      const isSelected = note.id === this.selected;
      const timeS = isReplay(viewer) ? playableTime(viewer, note) : undefined;
      const time = new Date(note.time_ms).toLocaleTimeString(undefined, { timeStyle: "short" });
      setText(element, "bdi", note.author || worded(player, "Guest"));
      setText(
        element,
        "small",
        isReplay(viewer) && timeS !== undefined ? viewer.clock(timeS) : time,
      );
      setText(element, "p", note.text);
      const isUnplayable = isSelected && isReplay(viewer) && timeS === undefined;
      setText(element, ".unplayable", isUnplayable ? UNPLAYABLE : "");
      find(element, ".head").ariaExpanded = String(isSelected);
      find(element, ".head").onclick = () => this.select(note);
      find(element, ".more").hidden = !isSelected;
      const offer = (selector: string, isOffered: boolean, onclick: () => void) =>
        Object.assign(find(element, selector), { hidden: !isOffered, onclick });
      offer(".edit", mayChange(book.listed, note), () => this.editor.change(note));
      offer(".erase", mayChange(book.listed, note), () => this.erase(note, element));
      offer(".replay-it", !isReplay(viewer) && !!viewer.take && viewer.room.hasRecording, () => {
        sought.set(player.getRootNode(), note);
        find(player, "#back").click();
      });
      if (isSelected && pictured !== note.version) {
        if (player.classList.contains("no-video")) this.showSpot(element, note);
        pictured = note.version;
        this.showPictures(element, note).catch((error: Error) => {
          pictured = 0;
          setText(element, ".problem", `A picture cannot be shown: ${error.message}.`);
        });
      }
    };
    return { element, show };
  }

  /** The guide's page has no picture for a pin, and shows a note's spot on a map. */
  private showSpot(row: HTMLElement, { yaw_deg, pitch_deg, has_snapshot }: Note): void {
    // A note that was written without a picture has no spot.
    if (row.querySelector(".map") || !(has_snapshot || yaw_deg || pitch_deg)) return;
    const map = instantiate("spot", this.player);
    const at = { left: `${50 + yaw_deg / 3.6}%`, top: `${50 - pitch_deg / 1.8}%` };
    Object.assign(find(map, ".marker").style, at);
    map.append(find(this.player, ".people .compass").cloneNode(true));
    find(row, ".pictures").before(map);
  }

  private async showPictures(row: HTMLElement, note: Note): Promise<void> {
    const kinds = (["snapshot", "photo"] as const).filter((kind) => note[`has_${kind}`]);
    const draw = async (kind: (typeof kinds)[number]) => {
      const canvas = await canvasOf(await this.book.api.picture(note, kind), PICTURE_PX);
      const ariaLabel = worded(row, kind === "photo" ? "Photo" : "Snapshot");
      return Object.assign(canvas, { role: "img", ariaLabel });
    };
    find(row, ".pictures").replaceChildren(...(await Promise.all(kinds.map(draw))));
    setText(row, ".problem", "");
  }

  private async erase(note: Note, row: HTMLElement): Promise<void> {
    if (!(await askIn(find(this.player, ".erasing")))) return;
    try {
      await this.book.api.delete(note);
      this.book.learn(note.id, null);
      find(this.player, "#show-notes").focus();
    } catch (error) {
      setText(row, ".problem", `The note is not deleted: ${(error as Error).message}.`);
    }
  }

  private part(selector: string): HTMLElement {
    return find(this.player, `#notes-tab ${selector}`);
  }
}
