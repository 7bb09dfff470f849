import { build, type Plugin, type Rollup } from "vite";
import { defineConfig } from "vitest/config";

const terserOptions = { ecma: 2020, compress: { passes: 3 } } as const;

/**
 * `import source from "./worker?script"` gives a bundle's text. Vite's own `?worker&inline` starts
 * the worker itself, in a way that a site which requires Trusted Types refuses.
 */
const scripts: Plugin = {
  name: "script-as-text",
  enforce: "pre",
  async load(id) {
    const [input, query] = id.split("?");
    if (query !== "script") return null;
    const rollupOptions = { input, output: { format: "iife" } } as const;
    const { output } = (await build({
      configFile: false,
      logLevel: "warn",
      build: { write: false, target: "es2022", minify: "terser", terserOptions, rollupOptions },
    })) as Rollup.RollupOutput;
    return `export default ${JSON.stringify(output[0].code)};`;
  },
};

/** Leaves the indentation out of markup that is imported as text. */
const markup: Plugin = {
  name: "unindented-markup",
  transform: (code, id) =>
    id.endsWith(".html?raw")
      ? code
          .replace(/>\\n *</g, "><")
          .replace(/\\n */g, " ")
          .replaceAll(" />", "/>")
      : null,
};

/** Vite wraps each `import()` in 600 gzipped bytes that preload style sheets. The player has its own as text. */
const plainImports: Plugin = {
  name: "plain-imports",
  enforce: "pre",
  apply: (_, { mode }) => mode === "production",
  load: (id) =>
    id === "\0vite/preload-helper.js" ? "export const __vitePreload = (load) => load();" : null,
};

// The owner's page and the report are built apart, or else what they share with the player would be a third file
// that every embedding site needs.
export default defineConfig(({ mode }) => ({
  base: "./",
  plugins: [scripts, markup, plainImports],
  build: {
    target: "es2022",
    minify: "terser",
    terserOptions,
    emptyOutDir: mode !== "owner",
    modulePreload: false,
    rollupOptions: {
      input:
        mode === "owner"
          ? ["owner.html", "report.html"]
          : { panorelay: "src/index.ts", page: "index.html", check: "check.html" },
      // The page imports the very file that other sites embed, under a name that never changes.
      preserveEntrySignatures: "allow-extension",
      output: {
        entryFileNames: "[name].js",
        chunkFileNames: "[name].js",
        assetFileNames: "[name][extname]",
      },
    },
  },
  test: {
    projects: [
      { test: { name: "unit", include: ["test/*.test.ts"] } },
      {
        test: {
          name: "browser",
          include: ["test/browser/*.test.ts"],
          testTimeout: 180_000,
          hookTimeout: 180_000,
        },
      },
    ],
  },
}));
