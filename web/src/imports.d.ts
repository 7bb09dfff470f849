/** A module and all that it imports, as the text of one script: see `vite.config.ts`. */
declare module "*?script" {
  const source: string;
  export default source;
}
