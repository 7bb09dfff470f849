/** A site's own words in place of the player's. */

/** By the player's English text. In both, each `{name}` stands for a number, a name or a reason. */
export type Strings = Readonly<Record<string, string>>;

/** Each player's table, by its shadow root. */
export const tables = new WeakMap<Node, Strings>();

/** What an element shows for an English text. What people have written is never changed. */
export function worded(element: Element, text: string): string {
  const table = element.closest("bdi,[translate=no]") ? {} : tables.get(element.getRootNode());
  if (!table) return text;
  if (Object.hasOwn(table, text)) return table[text] ?? text;
  for (const [english, own] of Object.entries(table)) {
    const literal = english.replace(/[.*+?^$()|[\]\\]/g, "\\$&");
    const parts =
      /{\w+}/.test(english) && text.match(`^${literal.replace(/{(\w+)}/g, "(?<$1>.+)")}$`);
    if (parts) return own.replace(/{(\w+)}/g, (_, name) => parts.groups?.[name] ?? "");
  }
  return text;
}

/** Rewords markup that has just been added. */
export function reword(root: ParentNode): void {
  for (const element of root.querySelectorAll("*")) {
    for (const { name, value } of element.attributes) {
      if (/^(title|aria-label|placeholder)$/.test(name))
        element.setAttribute(name, worded(element, value));
    }
    for (const node of element.childNodes) {
      if (node instanceof Text) node.data = worded(element, node.data);
    }
  }
}
