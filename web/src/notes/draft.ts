/** A note that is being written or changed, and how it is saved once whatever fails on the way. */

import { MAX_NOTE_CHARS, type Note, type NotesApi, Refused } from "./api";

/** These refusals come before the server looks whether it has the note already. */
const OF_RIGHTS = [401, 403];

/** A failure whose message is all that the user need be told. */
class Explained extends Error {}

/** A note's moment and spot, as the API takes them. */
type Place = Partial<Pick<Note, "take" | "at_s" | "yaw_deg" | "pitch_deg">>;

/** All of it is plain data, which JSON keeps. */
export class Draft {
  text = "";
  author = "";
  /** A JPEG in base64, or null for none. While it is undefined, a note keeps the one that it has. */
  photo: string | null | undefined;
  /** A JPEG in base64. */
  snapshot: string | undefined;
  /** Whether the server may have some of it, although no `save` has succeeded. */
  mayBeSaved = false;
  /** The note that it changes. */
  note: Note | undefined;
  /** A request to add the note that has had no answer. Only the very same is known for a repeat. */
  private sent: { text: string; photo: string | undefined; key: string } | undefined;

  constructor(
    private readonly place: Place,
    /** When that moment was, by this device's clock, unless it is a replay's. */
    private readonly timeMs?: number,
  ) {}

  static ofChange(note: Note): Draft {
    const { take, at_s, yaw_deg, pitch_deg, time_ms, text, author } = note;
    const draft = new Draft({ take, at_s, yaw_deg, pitch_deg }, time_ms);
    return Object.assign(draft, { note, text, author });
  }

  get hasPhoto(): boolean {
    return Boolean(this.photo === undefined ? this.note?.has_photo : this.photo);
  }

  /** It rejects with sentences for the user, and may then be called again. */
  async save(api: NotesApi): Promise<Note> {
    const length = [...this.text].length;
    if (length > MAX_NOTE_CHARS)
      throw new Error(`A note has at most ${MAX_NOTE_CHARS} characters, and this has ${length}.`);
    try {
      return await (this.note ? this.change(api, this.note) : this.add(api));
    } catch (error) {
      if (error instanceof Explained) throw error;
      const isInDoubt = !(error instanceof Refused) || error.followsDoubt;
      this.mayBeSaved ||= isInDoubt;
      const verdict = isInDoubt ? "may not be" : "is not";
      throw new Error(`The note ${verdict} saved: ${(error as Error).message}.`);
    }
  }

  private async add(api: NotesApi): Promise<Note> {
    const [{ text }, photo] = [this, this.photo ?? undefined];
    const isRepeat = this.sent !== undefined;
    this.sent ??= { text, photo, key: crypto.randomUUID() };
    const { key, ...first } = this.sent;
    const { place, author, snapshot, timeMs } = this;
    const ago_s = timeMs && Math.max(0, Date.now() - timeMs) / 1000;
    const whole = { ...place, author: author || undefined, snapshot, ago_s, ...first };
    const note = await api.add(whole, key).catch((error) => {
      if (error instanceof Refused) {
        const mayExist = (isRepeat || error.followsDoubt) && OF_RIGHTS.includes(error.status);
        if (!mayExist) this.sent = undefined;
      }
      throw error;
    });
    this.sent = undefined;
    if (first.text === text && first.photo === photo) return note;
    // The correction is of the first version, and must not undo what another has made of that.
    this.note = { ...note, version: 1 };
    return this.change(api, this.note);
  }

  private async change(api: NotesApi, note: Note): Promise<Note> {
    try {
      return await api.change(note, { text: this.text, photo: this.photo });
    } catch (error) {
      const status = error instanceof Refused && error.status;
      if (status === 404) {
        this.note = undefined;
        throw new Explained("This note has been deleted meanwhile. Save adds yours as a new one.");
      }
      const present = status === 409 ? await api.get(note).catch(() => note) : note;
      if (present.version === note.version) throw error;
      this.note = present;
      throw new Explained(
        `This note has been changed meanwhile. Save replaces it with yours. It now says: ${present.text}`,
      );
    }
  }
}
