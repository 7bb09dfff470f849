/** The browser's storage. A browser or a sandboxed frame may refuse it, and pages work without. */

type Area = "localStorage" | "sessionStorage";

export function kept(area: Area, key: string): string | null {
  try {
    return window[area].getItem(key);
  } catch {
    return null;
  }
}

/** Returns whether the value is stored. */
export function keep(area: Area, key: string, value: string): boolean {
  try {
    window[area].setItem(key, value);
    return true;
  } catch {
    return false;
  }
}

export function forget(area: Area, key: string): void {
  if (kept(area, key) !== null) window[area].removeItem(key);
}
