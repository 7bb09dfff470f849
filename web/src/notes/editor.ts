/** Choosing a spot, and the form in which a note is written or changed. */

import { find, setText } from "../dom";
import { type ScreenPoint, spotAt } from "../room/markers";
import { worded } from "../strings";
import { pointIn } from "../ui/map";
import type { Viewer } from "../viewer";
import type { Note } from "./api";
import type { Book } from "./book";
import { Draft } from "./draft";
import { encodeSnapshot, readPhoto } from "./pictures";
import { isReplay, momentOf } from "./shown";
import type { Form, Unfinished } from "./unfinished";

const UNREADABLE =
  "This browser cannot read that photo. Choose a JPEG or a PNG, or save the note without it.";
const NOT_DONE = "Save or cancel this note first. It keeps its own moment and spot.";
const IN_DOUBT = "The note was sent before you cancelled it. If it is listed, it has been saved.";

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
  private readonly element: HTMLElement;
  private readonly text: HTMLTextAreaElement;
  private readonly name: HTMLInputElement;

  constructor(
    private readonly tab: HTMLElement,
    private readonly viewer: Viewer,
    private readonly book: Book,
    private readonly unfinished: Unfinished,
    /** Is told when the form opens or closes or needs the user, and of the note that has been saved. */
    private readonly onToggle: (saved?: Note) => void,
  ) {
    const element = find(tab, ".editor");
    [this.element, this.text, this.name] = [
      element,
      find(element, "textarea"),
      find(element, ".author"),
    ];
    const chooser = find<HTMLInputElement>(element, "[type=file]");
    const withForm = (act: (form: Form) => unknown) => () => {
      if (unfinished.form && !unfinished.form.isSaving) act(unfinished.form);
    };
    element.oninput = withForm((form) => {
      form.draft.text = this.text.value;
      if (form.name !== undefined) form.name = this.name.value;
    });
    chooser.onchange = withForm((form) => {
      for (const file of chooser.files ?? []) this.attach(form, file);
      chooser.value = "";
    });
    find(element, ".attach").onclick = withForm((form) =>
      form.draft.hasPhoto ? this.detach(form) : chooser.click(),
    );
    find(element, ".cancel").onclick = withForm((form) => this.cancel(form));
    find(element, ".save").onclick = withForm((form) => this.save(form));
    this.text.onkeydown = ({ key, ctrlKey, metaKey }) => {
      if (key === "Enter" && (ctrlKey || metaKey)) find(element, ".save").click();
    };
    unfinished.editor = this;
    this.show();
  }

  get isOpen(): boolean {
    return this.unfinished.form !== undefined;
  }

  /** Shows the open form if anything is in it, and else closes it. Returns whether it stays. */
  resume(): boolean {
    const { form } = this.unfinished;
    if (form && (form.draft.text.trim() || form.draft.hasPhoto || form.draft.mayBeSaved)) {
      if (!form.isSaving && !form.problem.startsWith(NOT_DONE))
        form.problem = `${NOT_DONE} ${form.problem}`.trim();
      this.open(form);
      return true;
    }
    this.unfinished.form = undefined;
    this.show();
    return false;
  }

  /** Begins a note on the moment and the spot that the user picks. A page without a picture has only the present. */
  async add(aim: HTMLElement): Promise<void> {
    const { viewer } = this;
    const point = viewer.take ? await choosePoint(aim) : null;
    if (point === undefined || this.resume()) return this.onToggle();
    if (isReplay(viewer)) viewer.paused = true;
    const { take, atS } = momentOf(viewer);
    const spot = point && spotAt(point, viewer.eye.gaze, viewer.eye.fov);
    const place = { take, at_s: atS, yaw_deg: spot?.yawDeg, pitch_deg: spot?.pitchDeg };
    const draft = new Draft(place, isReplay(viewer) ? undefined : Date.now());
    const form: Form = { draft, problem: "", isSaving: false };
    // The camera moves on while the note is typed, so its picture is taken first.
    if (point) form.shooting = this.shoot(form, point);
    const { room } = viewer;
    const name = this.name.value || (room.view?.role === "guide" ? worded(aim, "Guide") : "");
    if (!room.presence.name) form.name = name;
    this.open(form);
  }

  change(note: Note): void {
    this.open({ draft: Draft.ofChange(note), problem: "", isSaving: false });
  }

  private open(form: Form): void {
    this.unfinished.form = form;
    setText(this.tab, ".cancelled", "");
    this.show();
    this.onToggle();
    this.text.focus({ preventScroll: true });
  }

  private async shoot(form: Form, point: ScreenPoint): Promise<void> {
    try {
      form.draft.snapshot = await encodeSnapshot(await this.viewer.snapshot(), point);
    } catch (error) {
      form.problem = `This note has no snapshot: ${(error as Error).message}.`;
      this.unfinished.editor?.show();
    }
    form.shooting = undefined;
  }

  private attach(form: Form, file: File): void {
    const attaching = readPhoto(file)
      .catch(() => undefined)
      .then((photo) => {
        if (form.attaching !== attaching) return false;
        if (photo) [form.draft.photo, form.preview] = [photo.jpeg, photo.canvas];
        form.attaching = undefined;
        form.problem = photo ? form.problem.replace(UNREADABLE, "").trim() : UNREADABLE;
        this.unfinished.editor?.show();
        return photo !== undefined;
      });
    form.attaching = attaching;
  }

  private detach(form: Form): void {
    [form.draft.photo, form.preview] = [null, undefined];
    this.show();
  }

  private async save(form: Form): Promise<void> {
    const { unfinished } = this;
    if (!form.draft.text.trim()) return this.text.focus();
    [form.isSaving, form.problem] = [true, ""];
    this.show();
    let saved: Note | undefined;
    const { draft } = form;
    draft.author = (form.name ?? (draft.author || this.viewer.room.presence.name)).trim();
    try {
      const [isAttached] = await Promise.all([form.attaching, form.shooting]);
      if (isAttached !== false) saved = await draft.save(this.book.api);
    } catch (error) {
      form.problem = (error as Error).message;
    }
    form.isSaving = false;
    if (saved) unfinished.form = undefined;
    unfinished.editor?.onSaveEnded(saved);
  }

  onSaveEnded(saved: Note | undefined): void {
    if (saved) this.book.learn(saved.id, saved);
    this.show();
    this.onToggle(saved);
  }

  private cancel({ draft }: Form): void {
    this.unfinished.form = undefined;
    this.show();
    this.onToggle();
    if (!draft.mayBeSaved) return;
    setText(this.tab, ".cancelled", IN_DOUBT);
    void this.book.refresh();
  }

  show(): void {
    const [{ element, text, name }, { form }] = [this, this.unfinished];
    element.hidden = !form;
    if (!form) return;
    const { draft, isSaving, preview } = form;
    // Setting the same value would end a composition.
    if (text.value !== draft.text) text.value = draft.text;
    if (form.name !== undefined && name.value !== form.name) name.value = form.name;
    // A note that has been sent cannot be called back, and its author cannot be changed.
    [text.readOnly, name.readOnly] = [isSaving, isSaving || draft.mayBeSaved];
    name.hidden = form.name === undefined;
    // A button that is truly disabled would lose the keyboard's focus.
    for (const button of element.querySelectorAll("button")) button.ariaDisabled = String(isSaving);
    if (preview) Object.assign(preview, { role: "img", ariaLabel: worded(element, "Photo") });
    find(element, ".preview").replaceChildren(...(preview ? [preview] : []));
    setText(element, ".attach", draft.hasPhoto ? "Remove photo" : "Add a photo");
    setText(element, ".save", isSaving ? "Saving…" : "Save");
    setText(element, ".problem", form.problem);
  }
}
