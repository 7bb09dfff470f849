/** Reads as many pages of a list as the user has asked for. */

import type { Api } from "./api";
import { refreshAll } from "./refresh";

const PAGE_SIZE = 200;

export class Pager {
  private wanted = 1;

  /** `button` asks for one more page, and is shown while there is one. */
  constructor(
    private readonly path: string,
    private readonly button: HTMLElement,
  ) {
    button.onclick = () => {
      this.wanted += 1;
      refreshAll();
    };
  }

  get hasMore(): boolean {
    return !this.button.hidden;
  }

  async load<Page>(api: Api, timeoutMs?: number): Promise<Page[]> {
    const pages: (Page & { next: string | null })[] = [];
    do {
      const after = pages.length > 0 ? `&after=${pages.at(-1)?.next}` : "";
      pages.push(
        await api.request("GET", `${this.path}?limit=${PAGE_SIZE}${after}`, { timeoutMs }),
      );
    } while (pages.at(-1)?.next && pages.length < this.wanted);
    this.button.hidden = !pages.at(-1)?.next;
    return pages;
  }
}
