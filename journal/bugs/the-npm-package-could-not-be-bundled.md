# The npm package could not be bundled

**Found by** an independent test of a company's own site (site-1).

**How it showed.** Vite and esbuild stopped with `Could not resolve "./notes.js"`. With that file added, Vite's development server and esbuild gave the status `blocked`. The element had no type, and importing the package in Node threw.

**Cause.** The package's list of files lacked `notes.js`, and no test installed the package. Those two tools move the script away from its `.wasm` files.

**Fix.** The file is listed, the element's tag is declared, and the module can be loaded where there are no elements. The guide gives the setting for Vite's server and the commands for esbuild, and the test reads both from it.
Loading the `.wasm` files from the relay instead would pair a script with another release's module. Putting them into the script as base64 would add a megabyte to a bundle that is not split.

**Test.** `the npm package plays a call with its messages, bundled as the guide says by Vite and by esbuild` in `web/test/browser/embedding.test.ts`, and two in `web/test/package.test.ts`.
