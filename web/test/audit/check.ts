/** Checks what `record.ts` recorded against the promises and the guides. Times are ms since 1970. */

/** Each speaker's tone changes pitch this often, which no concealment of a loss can imitate. */
export const HOP_MS = 60;
const LONGEST_GAP_MS = 500;
/** A pointer shows for this long. */
const POINTER_MS = 3000;
/** From a camera's return to its picture. The guide says about 1 s: this is 1 s more. */
const RETURN_MS = 2000;
const pictureDue = (fault: Fault) => (fault.cameraBack ?? 0) + RETURN_MS;

export interface Screen {
  at: number;
  take: number;
  frame: number;
  /** The frame numbers that can be read from the pixels, at different places. */
  stamps: number[];
  blackShare: number;
}

/** All that one window got. Voices and pointers are the times at which they came, by name. */
export interface Seen {
  name: string;
  hasVideo: boolean;
  listens: boolean;
  /** When its own thread did not run, which says that the machine was too busy. */
  stalls: Gap[];
  screens: Screen[];
  statuses: [number, string][];
  lists: [number, string[]][];
  voices: Record<string, number[]>;
  pointers: Record<string, number[]>;
}

export interface Fault {
  at: number;
  what: string;
  /** For a fault of the camera or its ingest: when the camera had connected again. */
  cameraBack?: number;
  /** Whether the same take must go on, or no frame of the old one may be lost. */
  keeps?: "take" | "frames";
}

/** The takes of one publisher, and how many of their frames it was told are saved. */
export interface Saved {
  takes: number[];
  count: number;
}

export interface History {
  from: number;
  until: number;
  faults: Fault[];
  /** Those who talk and point all the time. Anybody else must not be heard. */
  speakers: string[];
  windows: Seen[];
  /** The last status of each attempt to join by someone who was removed or is locked out. */
  outsiders: [number, string][];
  saved: Saved[];
  /** The frames fetched afterwards, by take. What a killed ingest left unencoded is a take of its own. */
  fetched: Record<number, number[]>;
  /** Of the exported MP4: when each voice is heard, each second's power, and each picture's numbers. */
  exported: { voices: Record<string, number[]>; ms: number; powers: number[]; stamps: number[][] };
  /** How `panorelay bench` ended, which played the other calls meanwhile. */
  loadExit: number | null;
}

type Gap = [from: number, until: number];

function gapsOf(times: number[], from: number, until: number): Gap[] {
  const ends = [...times.filter((at) => at > from && at < until), until];
  return ends.map((end, index) => [ends[index - 1] ?? from, end]);
}

const newPictures = ({ screens }: Seen) =>
  screens.filter((it, at) => it.frame !== screens[at - 1]?.frame).map((it) => it.at);

const othersThan = (history: History, seen: Seen) =>
  history.speakers.filter((name) => name !== seen.name);

const pictureGaps = (history: History, seen: Seen) =>
  seen.hasVideo ? gapsOf(newPictures(seen), history.from, history.until) : [];

const voiceGaps = (history: History, seen: Seen) =>
  (seen.listens ? othersThan(history, seen) : [])
    .flatMap((name) => gapsOf(seen.voices[name] ?? [], history.from, history.until))
    .map(([from, until]): Gap => [from + HOP_MS, until]);

const isWithoutCamera = ({ faults }: History, [from, until]: Gap) =>
  faults.some((it) => from > it.at - LONGEST_GAP_MS && until < pictureDue(it));

const longer = (limitMs: number, gaps: Gap[]) =>
  gaps.filter(([from, until]) => until - from > limitMs);

/** Each returns the moments or periods at which a window saw a promise broken. */
const OF_A_WINDOW: Record<string, (history: History, seen: Seen) => (number | Gap)[]> = {
  freeze: (history, seen) =>
    longer(LONGEST_GAP_MS, pictureGaps(history, seen)).filter(
      (gap) => !isWithoutCamera(history, gap),
    ),
  black: (_, { screens }) => screens.filter((it) => it.blackShare > 0).map((it) => it.at),
  mixed: (_, { screens }) => screens.filter((it) => new Set(it.stamps).size > 1).map((it) => it.at),
  order: (_, { screens }) =>
    screens
      .filter((it, at) => {
        const last = screens[at - 1] ?? it;
        return it.take < last.take || (it.take === last.take && it.frame < last.frame);
      })
      .map((it) => it.at),
  silence: (history, seen) => longer(LONGEST_GAP_MS, voiceGaps(history, seen)),
  overheard: (history, seen) =>
    Object.entries(seen.voices)
      .flatMap(([name, times]) => (othersThan(history, seen).includes(name) ? [] : times))
      .filter((at) => at > history.from),
  pointer: (history, seen) =>
    othersThan(history, seen).flatMap((name) =>
      longer(POINTER_MS, gapsOf(seen.pointers[name] ?? [], history.from, history.until)),
    ),
  list: ({ windows }, { lists }) => {
    const everyone = String(windows.map((it) => it.name).sort());
    return lists.filter(([, names]) => String(names.toSorted()) !== everyone).map(([at]) => at);
  },
  status: (_, { statuses }) =>
    statuses
      .filter(([, status]) => !["live", "connecting", "reconnecting"].includes(status))
      .map(([at]) => at),
  untold: ({ faults }, { statuses }) =>
    faults
      .filter((it) => {
        const meanwhile = statuses.filter(([when]) => when > it.at && when < pictureDue(it));
        return it.cameraBack && !meanwhile.some(([, status]) => status === "reconnecting");
      })
      .map((it) => it.at),
  new_take: ({ faults }, { screens }) =>
    faults
      .filter((fault) => {
        const [before, after] = [fault.at, pictureDue(fault)].map((when) =>
          screens.findLast((it) => it.at < when),
        );
        return fault.keeps === "take" && before?.take !== after?.take;
      })
      .map((it) => it.at),
  drain_lost: ({ faults, fetched }, { screens }) =>
    faults
      .filter((it) => it.keeps === "frames")
      .flatMap(({ at }) => {
        const take = screens.findLast((it) => it.at < at)?.take ?? 0;
        const kept = new Set(fetched[take]);
        return screens.filter((it) => it.take === take && !kept.has(it.frame)).map((it) => it.at);
      }),
};

/** How many of a take's frames come before the first that is missing or misplaced. */
const countUnbroken = (frames: number[] = []) =>
  [...frames, -1].findIndex((frame, at) => frame !== at);

/** Each says what is wrong. */
const OF_THE_CALL: Record<string, (history: History) => string[]> = {
  let_in: ({ outsiders, from }) =>
    outsiders.filter(([, status]) => status === "live").map(([at]) => `at ${at - from} ms`),
  saved_lost: ({ saved, fetched, windows }) =>
    saved.flatMap(({ takes, count }) => {
      const kept = takes.reduce((sum, take) => sum + countUnbroken(fetched[take]), 0);
      if (kept < count) return [`takes ${takes} have ${kept} of ${count} frames`];
      // The last take may have more than was confirmed, which must not make up for an earlier one's loss.
      const screens = windows.flatMap((it) => it.screens);
      return takes.slice(0, -1).flatMap((take) => {
        const unbroken = countUnbroken(fetched[take]);
        const isCut = screens.some((it) => it.take === take && it.frame >= unbroken);
        const hasGap = unbroken < (fetched[take]?.length ?? 0);
        return isCut || hasGap ? [`take ${take} lacks frame ${unbroken}`] : [];
      });
    }),
  export: ({ saved, exported: { stamps } }) => {
    const numbers = stamps.map(([first = 0]) => first);
    const isWrong = (each: number[], at: number) =>
      new Set(each).size > 1 || Number(each[0]) < (numbers[at - 1] ?? 0);
    const lacking = saved.reduce((sum, { count }) => sum + count, 0) - stamps.length;
    const wrong = stamps.flatMap((each, at) => (isWrong(each, at) ? [`picture ${at}`] : []));
    return lacking > 0 ? [...wrong, `lacks ${lacking} pictures`] : wrong;
  },
  recorded_silence: (history) => recordedGaps(history, LONGEST_GAP_MS).map(String),
  // The voices are steady, so a louder second has one of them twice.
  recorded_twice: ({ exported: { powers } }) => {
    const usual = Number(powers.toSorted((a, b) => a - b)[powers.length >> 1]);
    return powers.flatMap((power, second) => (power > 1.5 * usual ? [`second ${second}`] : []));
  },
  load: ({ loadExit }) => (loadExit === 0 || loadExit === 3 ? [] : [`exit status ${loadExit}`]),
};

/** The silences of each speaker in the MP4, from their first word to its last second. */
function recordedGaps({ speakers, exported }: History, limitMs: number): Gap[] {
  return speakers.flatMap((name) => {
    const times = exported.voices[name] ?? [];
    return longer(limitMs + HOP_MS, gapsOf(times, times[0] ?? 0, exported.ms - 1000));
  });
}

function breaches(history: History): Record<string, string[]> {
  const where = (found: number | Gap) => {
    const [from = 0, until] = [found].flat();
    return `at ${from - history.from} ms${until ? ` for ${until - from}` : ""}`;
  };
  return Object.fromEntries([
    ...Object.entries(OF_A_WINDOW).map(([name, check]) => [
      name,
      history.windows.flatMap((it) => check(history, it).map((at) => `${it.name} ${where(at)}`)),
    ]),
    ...Object.entries(OF_THE_CALL).map(([name, check]) => [name, check(history)]),
  ]);
}

/** Prints the figures and the breaches, and returns whether there was none. */
export function audit(history: History): boolean {
  const { faults, windows, from, until, saved, fetched, outsiders } = history;
  const longest = (gaps: Gap[]) => Math.max(0, ...gaps.map(([from, until]) => until - from));
  console.log(
    "Longest gap in ms, in the picture/the voices, for",
    `${windows.map((it) => it.name)}`,
  );
  for (const [index, { at, what, cameraBack }] of faults.entries()) {
    const next = faults[index + 1]?.at ?? until;
    const after = (gaps: Gap[]) => longest(gaps.filter(([, end]) => end > at && end <= next));
    const cells = windows.map(
      (it) => `${after(pictureGaps(history, it))}/${after(voiceGaps(history, it))}`,
    );
    const away = cameraBack ? `, camera away ${cameraBack - at}` : "";
    console.log(`${at - from} ${what}${away}:`.padEnd(52), cells.join("  "));
  }
  const screens = windows.flatMap((it) => it.screens);
  const legible = screens.filter((it) => it.stamps.length > 1).length;
  const refused = outsiders.filter(([, status]) =>
    ["locked", "removed", "denied"].includes(status),
  );
  console.log(`${screens.length} screens, ${legible} with two stamps or more`);
  console.log(`${refused.length} of ${outsiders.length} outsiders were answered with a refusal`);
  for (const { takes, count } of saved) {
    const lengths = takes.map((take) => fetched[take]?.length ?? 0);
    console.log(`saved ${count}, fetched ${lengths.join(" + ")} frames of takes ${takes}`);
  }
  console.log(`longest silence in the MP4: ${longest(recordedGaps(history, 0)) - HOP_MS} ms`);
  console.log(`longest stall of each page's thread: ${windows.map((it) => longest(it.stalls))} ms`);
  if (history.loadExit === 3) console.log("VOID: the load driver ran late");
  const found = Object.entries(breaches(history));
  for (const [name, cases] of found) {
    console.log(name.padEnd(17), cases.length, cases.slice(0, 4).join("; "));
  }
  return found.every(([, cases]) => cases.length === 0);
}

/** Spoils a history in one way for each check, and returns whether each was noticed. */
export function doctor(sound: History): boolean {
  const middle = sound.from + 1000;
  const without = (times: number[] = [], ms = 600) =>
    times.filter((at) => at < middle || at > middle + ms);
  const speaker = String(sound.speakers[0]);
  const cameraFault = { at: middle, what: "", cameraBack: middle };
  const spoilers: Record<string, (history: History, seen: Seen, screen: Screen) => unknown> = {
    freeze: (_, seen) => (seen.screens = seen.screens.filter((it) => without([it.at]).length)),
    black: (_, __, screen) => (screen.blackShare = 0.01),
    mixed: (_, __, screen) => (screen.stamps = [1, 2]),
    order: (_, __, screen) => screen.take--,
    silence: (_, { voices }) => (voices[speaker] = without(voices[speaker])),
    overheard: (_, seen) => (seen.voices[seen.name] = [middle]),
    pointer: (_, { pointers }) => (pointers[speaker] = without(pointers[speaker], POINTER_MS)),
    list: (history, { lists }) => lists.push([middle, [...history.speakers, speaker]]),
    status: (_, { statuses }) => statuses.push([middle, "ended"]),
    untold: ({ faults }) => faults.push(cameraFault),
    new_take: ({ faults }, { screens }) => {
      faults.push({ ...cameraFault, keeps: "take" });
      for (const screen of screens) screen.take += Number(screen.at > middle);
    },
    drain_lost: ({ faults, fetched }, _, { take, frame }) => {
      faults.push({ ...cameraFault, keeps: "frames" });
      fetched[take]?.splice(frame, 1);
    },
    let_in: ({ outsiders }) => outsiders.push([middle, "live"]),
    saved_lost: ({ fetched }, _, { take }) => fetched[take]?.splice(30, 1),
    export: ({ exported }) => exported.stamps.splice(30, 0, [1, 2]),
    recorded_silence: ({ exported }) => exported.voices[speaker]?.splice(40, 10),
    recorded_twice: ({ exported }) => exported.powers.push(2 * Number(exported.powers[5])),
    load: (history) => (history.loadExit = 1),
  };
  const before = breaches(sound);
  const caught = Object.keys(before).map((name) => {
    const history = structuredClone(sound);
    const seen = history.windows.find((it) => it.hasVideo) as Seen;
    spoilers[name]?.(history, seen, seen.screens.find((it) => it.at > middle) as Screen);
    const isCaught = Number(breaches(history)[name]?.length) > Number(before[name]?.length);
    console.log(name.padEnd(17), isCaught ? "caught" : "MISSED");
    return isCaught;
  });
  return caught.every(Boolean);
}
