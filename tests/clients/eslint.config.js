import js from "@eslint/js";
import globals from "globals";

const MARKUP_PROPERTIES = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  js.configs.recommended,
  { rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error" } },
  {
    files: ["browser/**", "crates/**"],
    languageOptions: { globals: globals.browser },
    rules: { "no-restricted-properties": ["error", ...MARKUP_PROPERTIES.map((property) => ({ property }))] },
  },
  { files: ["benchmarks/**", "examples/**", "tests/**"], languageOptions: { globals: globals.node } },
].map((config) => ({ ...config, ignores: ["**/*.{css,html,json,svg,ts,webmanifest}"] }));
