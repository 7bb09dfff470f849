/** The lists of people, with the guide's buttons. Names are only ever text. */

import { askIn, find, instantiate, List, setText, type View } from "../dom";
import { tintOf } from "../room/markers";
import type { Room } from "../room/room";
import type { Participant, RoomView, Seat, SeatPage } from "../room/types";

/** How often the guide's list of seats is asked for while it is on show. */
const SEATS_REFRESH_MS = 2000;
/** How long knocks ignore taps after their rows have moved, so that a second tap lets nobody else in. */
const SETTLE_MS = 1000;

/** One row: a seat, with what else is known of whoever is in it. */
type Person = Pick<Seat, "id" | "name" | "state"> & Partial<Seat & Participant>;
type Action = readonly [text: string, act: () => void];

/** Tells apart people who give the same name, or none. Seats are numbered in turn. */
const numberOf = (id: number) => `#${String(id).slice(-4)}`;
const nameOf = ({ name, role }: Person) => name.trim() || (role === "guide" ? "Guide" : "Guest");
/** A name may be written from right to left, and must not turn the words around it. */
export const labelOf = (person: Person) => `\u2068${nameOf(person)}\u2069 ${numberOf(person.id)}`;

/** Keeps the lists in the panel of people up to date. */
export function bindPeople(player: HTMLElement, room: Room): void {
  const panel = find(player, ".people");
  const listIn = (selector: string) =>
    new List<Person>(
      find(panel, selector),
      (it) => String(it.id),
      () => new Row(player, room),
    );
  const [knocking, listed] = [listIn(".knocking ul"), listIn(".listed")];
  const search = new SeatSearch(panel, room, () => show());
  let knockers: Person[] = [];
  let settling: ReturnType<typeof setTimeout> | undefined;
  const show = () => {
    const { view } = room;
    if (!view) return;
    const before = knockers;
    knockers = inOrderOfArrival(before, view.knocking);
    if (hasShifted(before, knockers)) {
      const { style } = find(panel, ".knocking ul");
      style.pointerEvents = "none";
      clearTimeout(settling);
      settling = setTimeout(() => style.removeProperty("pointer-events"), SETTLE_MS);
    }
    knocking.show(knockers);
    find(panel, ".knocking").hidden = view.knocks === 0;
    setText(panel, ".knocking h3", `${view.knocks.toLocaleString()} asking to come in`);
    find(panel, ".search").hidden = view.role !== "guide";
    listed.show(peopleOf(view, search.page));
  };
  room.on("change", show);
  room.on("call", () => {
    if (!room.view) for (const list of [knocking, listed]) list.show([]);
  });
}

/** Keeps the order of those who were shown `before`, and puts the others after them. */
export function inOrderOfArrival<T extends { id: number }>(
  before: readonly T[],
  now: readonly T[],
): T[] {
  const places = new Map(before.map((it, index) => [it.id, index]));
  const place = (it: T) => places.get(it.id) ?? before.length;
  return [...now].sort((a, b) => place(a) - place(b));
}

/** Whether a row's place has gone to somebody else, or is free for the next who comes. */
export function hasShifted(
  before: readonly { id: number }[],
  now: readonly { id: number }[],
): boolean {
  return before.some((it, index) => now[index]?.id !== it.id);
}

/** Those whom the call lists by itself come first, unless the guide has searched or turned the page. */
export function peopleOf(
  { participants, knocking }: RoomView,
  page: SeatPage | undefined,
): Person[] {
  const seats = new Map(page?.seats.map((seat) => [seat.id, seat]));
  const isBrowsing = page !== undefined && (page.query !== "" || page.after !== null);
  const rank = (it: Participant) => (it.role === "guide" ? 2 : Number(it.hand));
  const present = participants
    .filter((it) => !isBrowsing || seats.has(it.id))
    .sort((a, b) => rank(b) - rank(a) || a.id - b.id)
    .map((it): Person => ({ ...seats.get(it.id), ...it, state: "here" }));
  const shown = new Set([...present, ...knocking].map((it) => it.id));
  return [...present, ...[...seats.values()].filter((it) => !shown.has(it.id))];
}

/** The guide's way to any seat of a call, a page at a time. */
class SeatSearch {
  page: SeatPage | undefined;
  /** The `after` of each page up to the one on show, but for the first. */
  private afters: number[] = [];
  private readonly input: HTMLInputElement;

  constructor(
    private readonly panel: HTMLElement,
    private readonly room: Room,
    onPage: () => void,
  ) {
    this.input = find(panel, ".search");
    this.input.oninput = () => this.ask([]);
    find(panel, ".previous").onclick = () => this.ask(this.afters.slice(0, -1));
    find(panel, ".next").onclick = () => {
      const last = this.page?.seats.at(-1)?.id;
      if (last !== undefined && !this.afters.includes(last)) this.ask([...this.afters, last]);
    };
    room.on("seats", (page) => {
      if (page.query !== this.query || page.after !== (this.afters.at(-1) ?? null)) return;
      this.show(page);
      onPage();
    });
    let seen = "";
    room.on("change", () => {
      const state = `${room.view?.role} ${room.view?.pending}`;
      if (state !== seen) this.ask();
      seen = state;
    });
    const timer = setInterval(
      () => (panel.isConnected ? this.ask() : clearInterval(timer)),
      SEATS_REFRESH_MS,
    );
  }

  private get query(): string {
    return this.input.value.trim().replace(/^#(?=\d+$)/, "");
  }

  private ask(afters = this.afters): void {
    this.afters = afters;
    if (this.room.view?.role === "guide" && !this.panel.hidden) {
      this.room.findSeats(this.query, afters.at(-1));
    }
  }

  private show(page: SeatPage): void {
    const [{ panel }, total] = [this, page.total.toLocaleString()];
    this.page = page;
    const isPart = page.more || page.after !== null;
    setText(panel, ".pages p", page.query ? `${total} found` : isPart ? `${total} in all` : "");
    find(panel, ".previous").hidden = page.after === null;
    find(panel, ".next").hidden = !page.more;
  }
}

/** The seats whose knock this page has declined. Relays call that a removal. */
const declined = new Set<number>();

/** A row is changed in place, so that taps land and the keyboard keeps its focus. */
class Row implements View<Person> {
  readonly element: HTMLElement;

  constructor(
    private readonly player: HTMLElement,
    private readonly room: Room,
  ) {
    this.element = instantiate("person", player);
  }

  show(person: Person): void {
    const { element, room } = this;
    const { id, state, role, hand = false, microphone, muted, back } = person;
    if (state === "here") declined.delete(id);
    const notes = [
      numberOf(id),
      id === room.view?.you && "you",
      role === "guide" && "guide",
      state === "away" && state,
      state === "removed" && (declined.has(id) ? "declined" : state),
      muted && role !== "speaker" && "muted",
      back && "gone back",
      hand && "hand up",
      microphone && "mic on",
    ];
    const [initial = ""] = nameOf(person);
    element.dataset.state = state;
    element.style.setProperty("--tint", tintOf(id));
    find(element, ".avatar").dataset.id = String(id);
    setText(element, ".avatar", initial.toUpperCase());
    setText(element, "bdi", nameOf(person));
    setText(element, "small", notes.filter(Boolean).join(", "));
    find(element, "small").classList.toggle("hand", hand);
    const actions = this.actionsOn(person);
    for (const [index, button] of element.querySelectorAll("button").entries()) {
      const [text = "", act = null] = actions[index] ?? [];
      setText(button, "span", text);
      Object.assign(button, {
        hidden: !act,
        // The second tap of a double one would land on the action that has taken this one's place.
        onclick: ({ detail: clicks }: MouseEvent) => void (clicks < 2 && act?.()),
        ariaLabel: `${text}: ${labelOf(person)}`,
      });
    }
  }

  private actionsOn(person: Person): Action[] {
    const [{ room }, { id, state, role, muted }] = [this, person];
    if (room.view?.role !== "guide" || role === "guide" || id === room.view.you) return [];
    const admit = () => room.rule(id, "admitted");
    if (state === "removed") return [["Let back in", admit]];
    if (state === "knocking") {
      return [
        ["Let in", admit],
        ["Decline", () => declined.add(id) && room.rule(id, "removed")],
      ];
    }
    const remove: Action = ["Remove", () => this.confirmRemoval(person)];
    return (role ? role === "listener" : muted)
      ? [["Let speak", () => room.rule(id, "allowed")], remove]
      : [["Mute", () => room.rule(id, "muted")], remove];
  }

  /** Asks the guide whether to put someone out, and whether to lock the call behind them. */
  private async confirmRemoval(person: Person): Promise<void> {
    const [{ room }, dialog] = [this, find<HTMLDialogElement>(this.player, ".removal")];
    setText(dialog, "h2", `Remove ${labelOf(person)}?`);
    dialog.classList.toggle("is-locked", Boolean(room.view?.locked));
    const answer = await askIn(dialog);
    if (answer === "lock") room.lock(true);
    if (answer) room.rule(person.id, "removed");
  }
}
