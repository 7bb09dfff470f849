/** Reads as many pages of a list as are needed. */

import type { Api } from "./api";

const PAGE_SIZE = 200;

export class Pager {
  /** Whether the last reading left some out. */
  hasMore = false;

  constructor(private readonly path: string) {}

  async load<Page>(
    api: Api,
    { pages: wanted, query = "", timeoutMs }: { pages: number; query?: string; timeoutMs?: number },
  ): Promise<Page[]> {
    const pages: (Page & { next: string | null })[] = [];
    do {
      const after = pages.length > 0 ? `&after=${pages.at(-1)?.next}` : "";
      const path = `${this.path}?limit=${PAGE_SIZE}${query}${after}`;
      pages.push(await api.request("GET", path, { timeoutMs }));
    } while (pages.at(-1)?.next && pages.length < wanted);
    this.hasMore = Boolean(pages.at(-1)?.next);
    return pages;
  }
}

/** How many pages have at least so many items. */
export const pagesFor = (items: number) => Math.ceil(items / PAGE_SIZE);
