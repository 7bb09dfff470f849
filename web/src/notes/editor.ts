/** Choosing a spot, and the form in which a note is written or changed. */

import { find, setText } from "../dom";
import { type ScreenPoint, spotAt } from "../room/markers";
import { pointIn } from "../ui/map";
import type { Viewer } from "../viewer";
import type { Note } from "./api";
import type { Book } from "./book";
import { encodePhoto, encodeSnapshot } from "./pictures";
import { isReplay, momentOf } from "./shown";

/** Resolves to the point that is tapped, to the middle for Enter, and to nothing for Escape. */
function choosePoint(aim: HTMLElement): Promise<ScreenPoint | undefined> {
  aim.hidden = false;
  aim.focus({ preventScroll: true });
  return new Promise<ScreenPoint | undefined>((resolve) => {
    aim.onclick = (event) =>
      resolve(event.target === find(aim, "button") ? undefined : pointIn(aim, event));
    aim.onkeydown = (event) => {
      if (event.key === "Escape") resolve(undefined);
      if (event.key !== "Enter" || event.target !== aim) return;
      // Or else this key would be typed into the form.
      event.preventDefault();
      resolve([0, 0]);
    };
  }).finally(() => aim.toggleAttribute("hidden", true));
}

export class Editor {
  private readonly text: HTMLTextAreaElement;
  private readonly photo: HTMLInputElement;
  private readonly name: HTMLInputElement;

  constructor(
    private readonly form: HTMLElement,
    private readonly viewer: Viewer,
    private readonly book: Book,
    /** Is told when the form opens or closes, and of the note that has been saved. */
    private readonly onToggle: (saved?: Note) => void,
  ) {
    this.text = find(form, "textarea");
    this.photo = find(form, "[type=file]");
    this.name = find(form, ".author");
    find(form, ".attach").onclick = () => this.photo.click();
    this.photo.onchange = () => this.showPhoto();
    find(form, ".cancel").onclick = () => this.close();
    this.text.onkeydown = ({ key, ctrlKey, metaKey }) => {
      if (key === "Enter" && (ctrlKey || metaKey)) find(form, ".save").click();
    };
  }

  get isOpen(): boolean {
    return !this.form.hidden;
  }

  /** Begins a note on the moment and the spot that the user picks. A page without a picture has only the present. */
  async add(aim: HTMLElement): Promise<void> {
    const { viewer } = this;
    const point = viewer.take ? await choosePoint(aim) : ([0, 0] as const);
    if (!point) return this.onToggle();
    if (isReplay(viewer)) viewer.paused = true;
    const { take, atS } = momentOf(viewer);
    const { yawDeg, pitchDeg } = spotAt(point, viewer.eye.gaze, viewer.eye.fov);
    const place = { take, at_s: atS, yaw_deg: yawDeg, pitch_deg: pitchDeg };
    // The camera moves on while the note is typed, so its picture is taken first.
    const taken = viewer.take && viewer.snapshot().then((it) => encodeSnapshot(it, point));
    const [key, beganMs] = [crypto.randomUUID(), Date.now()];
    const snapshot = taken?.catch((error: Error) => {
      setText(this.form, ".problem", `This note has no snapshot: ${error.message}.`);
      return undefined;
    });
    this.name.value ||= viewer.room.presence.name;
    this.open("", !viewer.room.presence.name, async (written) => {
      const author = viewer.room.presence.name || this.name.value.trim() || undefined;
      const note = { ...place, ...written, author, snapshot: await snapshot };
      const agoS = isReplay(viewer) ? undefined : Math.max(0, Date.now() - beganMs) / 1000;
      return this.book.api.add({ ...note, ago_s: agoS }, key);
    });
  }

  change(note: Note): void {
    this.open(note.text, false, (written) => this.book.api.change(note, written));
  }

  private open(text: string, asksName: boolean, save: (written: object) => Promise<Note>): void {
    const [{ form }, button] = [this, find<HTMLButtonElement>(this.form, ".save")];
    [this.text.value, this.photo.value, this.name.hidden] = [text, "", !asksName];
    setText(form, ".problem", "");
    this.showPhoto();
    button.onclick = async () => {
      if (!this.text.value.trim()) return this.text.focus();
      button.disabled = true;
      setText(form, ".save", "Saving…");
      try {
        const file = this.photo.files?.[0];
        const note = await save({
          text: this.text.value,
          photo: file && (await encodePhoto(file)),
        });
        this.book.learn(note.id, note);
        this.close(note);
      } catch (error) {
        setText(form, ".problem", `The note is not saved: ${(error as Error).message}.`);
      }
      button.disabled = false;
      setText(form, ".save", "Save");
    };
    form.hidden = false;
    this.onToggle();
    this.text.focus({ preventScroll: true });
  }

  private showPhoto(): void {
    setText(this.form, ".attach", this.photo.files?.length ? "Photo added" : "Add a photo");
  }

  private close(saved?: Note): void {
    this.form.hidden = true;
    this.onToggle(saved);
  }
}
