/** Fades the buttons while the user only watches. */

/** The buttons fade when the user has done nothing for this long. */
const IDLE_MS = 3500;

/** A tap on a bar that has faded only brings it back. `bars` is their selector. */
export function bindFading(player: HTMLElement, bars: string): void {
  let timer: number | undefined;
  const stir = () => {
    player.classList.remove("idle");
    clearTimeout(timer);
    timer = window.setTimeout(() => player.classList.add("idle"), IDLE_MS);
  };
  // A tap's click comes when the finger lifts, and by then its press has brought the bars back. So
  // what counts is what could be seen at the press. A mouse reveals a bar by hovering over it.
  let unseen: readonly HTMLElement[] = [];
  const isFaded = (bar: HTMLElement) => Number(getComputedStyle(bar).opacity) < 0.5;
  const onPress = ({ pointerType }: PointerEvent) => {
    unseen =
      pointerType === "mouse"
        ? []
        : [...player.querySelectorAll<HTMLElement>(bars)].filter(isFaded);
  };
  const ignoreIfUnseen = (event: Event) => {
    if (unseen.some((bar) => bar.contains(event.target as Node))) event.stopPropagation();
  };
  const onKey = () => {
    unseen = [];
  };
  const onClick = (event: MouseEvent) => {
    // A click that comes from a key or a screen reader has no count.
    if (!event.detail) return;
    ignoreIfUnseen(event);
    unseen = [];
  };
  player.addEventListener("pointerdown", onPress, { capture: true });
  player.addEventListener("click", onClick, { capture: true });
  player.addEventListener("keydown", onKey, { capture: true });
  // A slider moves without a click.
  for (const type of ["input", "change"])
    player.addEventListener(type, ignoreIfUnseen, { capture: true });
  for (const type of ["pointermove", "pointerdown", "keydown"]) player.addEventListener(type, stir);
  player.addEventListener("focusin", ({ target }) => (target as Element).closest(bars) && stir());
}
