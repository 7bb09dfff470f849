/** The player's messages and notes. It loads this file once it has its picture. */

import { find, setText } from "../dom";
import { trusted } from "../policy";
import type { Room } from "../room/room";
import type { Post } from "../room/types";
import { reword, worded } from "../strings";
import type { Viewer } from "../viewer";
import type { Note } from "./api";
import { Book } from "./book";
import { bindChat, SMALL_CALL, senderOf } from "./chat";
import { NoteTab } from "./list";
import style from "./panel.css?inline";
import markup from "./panel.html?raw";
import { isReplay } from "./shown";
import { unfinishedIn } from "./unfinished";

/** How often notes are listed. A replay hears of them in no other way, and a live call only of its present take's. */
const REFRESH_MS = { replay: 3000, live: 15_000 };
/** How long the latest message shows over the picture. */
const BUBBLE_MS = 7000;
/** How much of it shows there. */
const BUBBLE_CHARS = 100;
/** A post that is older than this when it comes is counted, and not announced. */
const NEWS_AGE_MS = 60_000;

type Tab = "chat" | "notes";

/** Adds the panel, its button and the pins to an element's player. */
export function bindNotes(element: HTMLElement, root: ShadowRoot, viewer: Viewer): void {
  const [player, sheet] = [find(root, ".player"), new CSSStyleSheet()];
  sheet.replaceSync(style);
  root.adoptedStyleSheets = [...root.adoptedStyleSheets, sheet];
  player.insertAdjacentHTML("beforeend", trusted().createHTML(markup));
  reword(player);
  const [panel, button] = [find(player, ".written"), find(player, "#written")];
  const [book, plays] = [new Book(element, viewer), isReplay(viewer)];
  if (plays) find(player, "#snapshot").after(button);
  else find(player, ".room-bar").append(button);
  // The player's buttons lie over the pins, and get the taps.
  viewer.canvas.after(find(player, ".pins"));
  find(panel, "#show-chat").hidden = plays;
  if (plays) button.title = worded(button, "Notes (T)");

  let tab: Tab = plays ? "notes" : "chat";
  let unreadNotes = 0;
  const showUnread = () => {
    const unreadMessages = chat.countUnread();
    setText(panel, "#show-chat b", String(unreadMessages || ""));
    setText(panel, "#show-notes b", String(unreadNotes || ""));
    setText(button, ".unread", String(unreadMessages + unreadNotes || ""));
  };
  const unfinished = unfinishedIn(element);
  const chat = bindChat(find(panel, "#chat-tab"), viewer.room, unfinished, showUnread);
  const show = (isOpen: boolean, wanted = tab) => {
    const isNew = isOpen && (panel.hidden || wanted !== tab);
    [tab, panel.hidden, button.ariaPressed] = [wanted, !isOpen, String(isOpen)];
    if (isOpen && tab === "notes") unreadNotes = 0;
    for (const name of ["chat", "notes"] as const) {
      find(panel, `#${name}-tab`).hidden = name !== tab;
      find(panel, `#show-${name}`).ariaPressed = String(name === tab);
    }
    showUnread();
    if (!isNew) return;
    setText(player, ".bubble", "");
    // Those panels have the same place.
    for (const other of ["#people", "#details"]) {
      if (find(player, other).ariaPressed === "true") find(player, other).click();
    }
    if (tab === "notes") void book.refresh();
    else chat.reveal();
  };
  const close = () => {
    show(false);
    (viewer.take ? viewer.canvas : button).focus({ preventScroll: true });
  };
  const notes = new NoteTab(player, viewer, book, unfinished, (isOpen) => show(isOpen, "notes"));
  const toggle = (byKey: boolean) => {
    show(Boolean(panel.hidden));
    // On a phone, a focused field would cover the messages with the keyboard.
    if (byKey && !panel.hidden)
      find(panel, tab === "chat" ? "#chat-tab input" : "#show-notes").focus();
  };
  button.onclick = ({ detail: clicks }) => toggle(clicks === 0);
  find(panel, "#show-chat").onclick = () => (tab === "chat" ? chat.reveal() : show(true, "chat"));
  find(panel, "#show-notes").onclick = () => show(true, "notes");
  find(panel, ".close").onclick = close;
  for (const other of ["#people", "#details"]) {
    const rival = find(player, other);
    rival.addEventListener("click", () => rival.ariaPressed === "true" && show(false));
  }
  // What is typed here is no shortcut of the player's.
  panel.onkeydown = (event) => {
    event.stopPropagation();
    if (event.key === "Escape") close();
  };
  player.addEventListener("keydown", (event) => {
    const key = event.key.toLowerCase();
    const isTyped = event.target instanceof HTMLInputElement && event.target.type !== "range";
    if (isTyped || event.ctrlKey || event.metaKey || event.altKey || button.hidden) return;
    if (key !== "t" && key !== "n") return;
    event.preventDefault();
    if (key === "t") toggle(true);
    else notes.add();
  });

  let timer: number | undefined;
  const announce = (text: string) => {
    const shown = [...text];
    setText(
      player,
      ".bubble",
      shown.length > BUBBLE_CHARS ? `${shown.slice(0, BUBBLE_CHARS).join("")}…` : text,
    );
    clearTimeout(timer);
    timer = window.setTimeout(() => setText(player, ".bubble", ""), BUBBLE_MS);
  };
  const onPost = (post: Post) => {
    const note = post.kind === "note" ? (post.note as Note | null) : null;
    const isFirst = note && !book.notes.some((it) => it.id === note.id);
    if (post.kind === "note") book.learn(post.id, note);
    if (post.kind === "note" ? !isFirst : post.from === viewer.room.view?.you) return;
    const [where, isRecent] = [
      note ? "notes" : "chat",
      Date.now() - post.at_ms < NEWS_AGE_MS,
    ] as const;
    if (note && isRecent) notes.hold(note);
    if (!panel.hidden && tab === where) return;
    if (note) unreadNotes += 1;
    show(!panel.hidden, panel.hidden && !notes.editor.isOpen ? where : tab);
    if (post.kind === "message" && post.to === "everyone" && isRecent && panel.hidden)
      announce(`${post.asker ?? senderOf(player, post)}: ${post.text}`);
  };
  viewer.room.on("post", onPost);
  viewer.room.posts.forEach(onPost);
  bindHands(find(panel, ".hands"), viewer.room, () => {
    if (viewer.take) find(player, "#people").click();
    else close();
  });
  bindReport(find(panel, ".report"), element, book);

  const showButton = () => {
    button.hidden = plays ? book.isAbsent : viewer.room.isOut || !viewer.room.isInformed;
    find(panel, "#show-notes").hidden = book.isAbsent;
  };
  book.onChange(showButton);
  viewer.room.on("call", showButton);
  showButton();
  if (unfinished.form) show(true, "notes");
  else if (unfinished.message && !plays) show(true, "chat");
  else show(false);
  const refresher = setInterval(
    () => {
      if (!panel.isConnected || book.isAbsent) return clearInterval(refresher);
      // A tour's viewers are too many to keep asking.
      const isSmall = Number(viewer.room.view?.audience) <= SMALL_CALL;
      const isWatched = plays || (isSmall && !panel.hidden && tab === "notes");
      if (isWatched && !document.hidden && viewer.status === "live") void book.refresh();
    },
    plays ? REFRESH_MS.replay : REFRESH_MS.live,
  );
  if (plays) void book.refresh();
}

/** The panel hides the list of people, so it tells a guide of raised hands itself. */
function bindHands(button: HTMLElement, room: Room, showPeople: () => void): void {
  const show = () => {
    const { role, participants = [] } = room.view ?? {};
    const hands = role === "guide" ? participants.filter((it) => it.hand).length : 0;
    button.hidden = hands === 0;
    setText(button, "span", hands === 1 ? "1 hand is up" : `${hands} hands are up`);
  };
  button.onclick = showPeople;
  room.on("change", show);
  room.on("call", show);
  show();
}

/** A recording's report opens by the token that plays it. */
function bindReport(link: HTMLAnchorElement, element: HTMLElement, book: Book): void {
  const settings = ["call", "recording", "token"].map((it) => [it, element.getAttribute(it) ?? ""]);
  link.hidden = !element.getAttribute("recording");
  link.href = `${book.relay}report#${new URLSearchParams(settings)}`;
}
