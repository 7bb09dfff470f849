/** The tab in which people write to each other. */

import { find, instantiate, List, setText, type View } from "../dom";
import { tintOf } from "../room/markers";
import type { Room } from "../room/room";
import type { Message, MessageFailure, Post } from "../room/types";
import { reword, worded } from "../strings";
import type { Unfinished } from "./unfinished";

/** Beyond so many viewers, only guides write to everyone. */
export const SMALL_CALL = 40;
const FAILURES: Record<MessageFailure, string> = {
  malformed: "That message cannot be sent.",
  empty: "That message is empty.",
  too_long: "A message has at most 500 characters.",
  muted: "You have been muted.",
  tour: "This call has become a tour. Send it again, and it goes to the guide.",
  too_fast: "You are writing too fast. Try again in a few seconds.",
  busy: "Many are writing at once. Try again in a minute.",
  unconfirmed: "That message may not have arrived. Send it again.",
};

const OUT = "You are not in the call now, so that message is not sent.";
/** A message counts as read once so much of it has been in sight. */
const GLIMPSE_PX = 24;

export interface Chat {
  /** How many of the others' messages have yet to come into sight. */
  countUnread(): number;
  /** Scrolls to the first of those, or else to the end. */
  reveal(): void;
}

export const idOf = ({ from, turn }: Message) => `${from} ${turn}`;

/** Who a message is shown to be from. */
export function senderOf(element: Element, { name, leads, from }: Message): string {
  return name || worded(element, from === 0 ? "Host" : leads ? "Guide" : "Guest");
}

/** The messages as they came, but for the owner's, of which a partition can hold earlier ones up. */
export function inReadingOrder(posts: readonly Post[]): Message[] {
  const messages = posts.filter((it) => it.kind === "message");
  const owners = messages.filter((it) => it.from === 0).sort((a, b) => a.at_ms - b.at_ms);
  return messages.map((it) => (it.from === 0 ? (owners.shift() ?? it) : it));
}

export function bindChat(
  tab: HTMLElement,
  room: Room,
  unfinished: Unfinished,
  onRead: () => void,
): Chat {
  const [log, field] = [find(tab, ".log"), find<HTMLInputElement>(tab, "input")];
  const [shown, button] = [new Set<string>(), find<HTMLButtonElement>(tab, ".send")];
  const isTour = () => room.view?.role !== "guide" && !(Number(room.view?.audience) <= SMALL_CALL);
  const send = async (...message: Parameters<Room["say"]>) => {
    setText(tab, ".problem", "");
    const fail = ({ message: code }: Error) => FAILURES[code as MessageFailure] ?? code;
    const failure = room.isOut ? OUT : await room.say(...message).then(() => "", fail);
    setText(tab, ".problem", failure);
    return !failure;
  };
  const viewOf = (message: Message): View<Message> => {
    const element = instantiate("message", tab);
    const pass = find<HTMLButtonElement>(element, "button");
    element.style.setProperty("--tint", tintOf(message.from));
    pass.onclick = async () => {
      pass.disabled = true;
      pass.disabled = await send(message.text, { asker: senderOf(tab, message) });
      if (pass.disabled) shown.add(idOf(message));
      show();
    };
    let isNew = true;
    const showOne = () => {
      if (isNew) reword(element);
      isNew = false;
      const isQuestion = message.to === "guide";
      setText(element, "bdi", message.asker ?? senderOf(tab, message));
      // Anyone may take any name, so the mark is apart from it.
      const leader = message.leads && message.asker === undefined;
      setText(element, "mark", !leader ? "" : message.from === 0 ? "host" : "guide");
      const remark = message.asker === undefined ? "" : "asks";
      setText(
        element,
        "small",
        shown.has(idOf(message)) ? "shown" : isQuestion ? "to the guide" : remark,
      );
      setText(element, "p", message.text);
      pass.hidden = !isQuestion || room.view?.role !== "guide" || shown.has(idOf(message));
    };
    return { element, show: showOne };
  };
  const list = new List(log, idOf, viewOf);
  const unread = new WeakSet<Post>();
  let messages: Message[] = [];
  const topOf = (nth: number) => log.children[nth]?.getBoundingClientRect().top ?? 0;
  const noteRead = () => {
    const { bottom, height } = log.getBoundingClientRect();
    if (height === 0) return;
    for (const [nth, message] of messages.entries()) {
      if (!unread.has(message)) continue;
      if (topOf(nth) + GLIMPSE_PX > bottom) break;
      unread.delete(message);
    }
    onRead();
  };
  const render = () => {
    messages = inReadingOrder(room.posts);
    list.show(messages);
    find(tab, ".empty").hidden = messages.length > 0;
  };
  const reveal = () => {
    render();
    const first = messages.findIndex((it) => unread.has(it));
    log.scrollTop += first < 0 ? log.scrollHeight : topOf(first) - log.getBoundingClientRect().top;
    noteRead();
  };
  log.onscroll = noteRead;
  const show = () => {
    const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 40;
    render();
    // A guide who is choosing among a tour's questions must not have them move under a finger.
    const isChoosing = room.view?.role === "guide" && room.view.audience > SMALL_CALL;
    if (isAtEnd && !isChoosing) log.scrollTop = log.scrollHeight;
    noteRead();
  };
  const submit = async () => {
    const text = field.value;
    if (!text.trim() || button.disabled) return;
    button.disabled = unfinished.isSending = true;
    const isSent = await send(text, { to: isTour() ? "guide" : "everyone" });
    // A player that has been replaced hears no answer.
    if (!tab.isConnected) return;
    if (isSent) {
      field.value = field.value.startsWith(text) ? field.value.slice(text.length) : field.value;
      unfinished.message = field.value;
      log.scrollTop = log.scrollHeight;
    }
    button.disabled = unfinished.isSending = false;
  };
  field.value = unfinished.message;
  if (unfinished.isSending) setText(tab, ".problem", FAILURES.unconfirmed);
  field.oninput = () => {
    [unfinished.message, unfinished.isSending] = [field.value, button.disabled];
  };
  // A form would do this by itself, but a sandboxed frame may forbid forms.
  button.onclick = submit;
  field.onkeydown = ({ key, isComposing }) => void (key === "Enter" && !isComposing && submit());
  let isDue = false;
  const showSoon = () => {
    if (isDue) return;
    isDue = true;
    requestAnimationFrame(() => {
      isDue = false;
      show();
    });
  };
  let role = room.view?.role;
  const showField = () => {
    field.ariaLabel = worded(tab, isTour() ? "Ask the guide" : "Write to everyone");
    field.placeholder = room.view?.muted ? worded(tab, FAILURES.muted) : field.ariaLabel;
    if (role !== room.view?.role) showSoon();
    role = room.view?.role;
  };
  const onPost = (post: Post) => {
    if (post.kind === "message" && post.from !== room.view?.you) unread.add(post);
    showSoon();
  };
  room.on("post", onPost);
  room.posts.forEach(onPost);
  room.on("change", showField);
  showField();
  render();
  return { countUnread: () => room.posts.filter((it) => unread.has(it)).length, reveal };
}
