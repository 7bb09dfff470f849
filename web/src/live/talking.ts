/**
 * Lets the page that sends a camera's sound know while the guide talks in another tab of the same
 * browser. That tab holds a lock, which the browser frees however the tab ends.
 */

const nameOf = (call: string) => `panorelay-talking-${call}`;

/** Returns what is to be told whether the guide's microphone is on. */
export function announceTalking(call: string): (isOn: boolean) => void {
  const channel = new BroadcastChannel(nameOf(call));
  let stopped: AbortController | undefined;
  return (isOn) => {
    if (isOn === Boolean(stopped)) return;
    stopped?.abort();
    stopped = isOn ? new AbortController() : undefined;
    const signal = stopped?.signal;
    if (!signal) return;
    void navigator.locks.request(nameOf(call), { mode: "shared" }, async () => {
      channel.postMessage(null);
      if (!signal.aborted) await new Promise((resolve) => (signal.onabort = resolve));
    });
  };
}

/** Calls `show` whenever the guide's microphone goes on or off. */
export function followTalking(call: string, show: (isOn: boolean) => void): void {
  const name = nameOf(call);
  const look = async () => {
    if (await navigator.locks.request(name, { ifAvailable: true }, Boolean)) return;
    show(true);
    await navigator.locks.request(name, () => show(false));
  };
  new BroadcastChannel(name).onmessage = look;
  void look();
}
