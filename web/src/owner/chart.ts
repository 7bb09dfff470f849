/** A bar for each minute of a visit. Pointing at one, or choosing it with the arrow keys, gives its value. */

import { find, instantiate, setText } from "../dom";

export interface Bar {
  readonly timeMs: number;
  /** Null if nothing is known of that minute. */
  readonly value: number | null;
  readonly isBad?: boolean;
}

export interface Series {
  readonly title: string;
  readonly bars: readonly Bar[];
  /** The value of a bar of full height, unless one is greater. */
  readonly scale: number;
  format(value: number): string;
}

export const MINUTE_MS = 60_000;

export const timeOf = (ms: number) =>
  new Date(ms).toLocaleTimeString(undefined, { timeStyle: "short" });

/** Draws a series on an axis from `fromMs` to `toMs`, which all charts of a page share. */
export function chart(series: Series, [fromMs, toMs]: readonly [number, number]): HTMLElement {
  const [element, { title, bars, format }] = [instantiate("chart"), series];
  const plot = find(element, ".plot");
  const values = bars.flatMap((bar) => bar.value ?? []);
  const [least, most] = [Math.min(...values), Math.max(...values)].map(format);
  const range = values.length === 0 ? "Not known" : least === most ? least : `${least} to ${most}`;
  const top = Math.max(series.scale, ...values);
  const percent = (ms: number) => `${(100 * ms) / (toMs - fromMs)}%`;
  const columns = bars.map(({ timeMs, value, isBad }) => {
    const column = document.createElement("i");
    column.style.left = percent(timeMs - fromMs);
    column.style.width = percent(MINUTE_MS);
    column.style.setProperty("--height", `${(100 * (value ?? 0)) / top}%`);
    column.classList.toggle("bad", Boolean(isBad));
    return column;
  });
  plot.append(...columns);

  let chosen = -1;
  const choose = (index: number) => {
    chosen = index;
    for (const [nth, column] of columns.entries()) column.classList.toggle("chosen", nth === index);
    const bar = bars[index];
    const value = typeof bar?.value === "number" ? format(bar.value) : "not known";
    setText(element, "output", bar ? `${timeOf(bar.timeMs)}: ${value}` : (range ?? ""));
  };
  plot.onpointermove = plot.onpointerdown = (event) =>
    choose(columns.indexOf(event.target as HTMLElement));
  plot.onblur = () => choose(-1);
  plot.onpointerleave = (event) => event.pointerType === "mouse" && choose(-1);
  plot.onkeydown = ({ key }) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (step) choose(Math.min(Math.max(chosen + step, 0), bars.length - 1));
  };
  plot.ariaLabel = `${title} by the minute: ${range}`;
  setText(element, "strong", title);
  setText(element, ".from", timeOf(fromMs));
  setText(element, ".to", timeOf(toMs));
  choose(-1);
  return element;
}
