import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/", ".python-tools/"] },
  js.configs.recommended,
  { rules: { eqeqeq: "error", "prefer-const": "error" } },
  { files: ["{client-tests,examples}/**/*.js"], languageOptions: { globals: globals.node } },
  { files: ["rest/src/main/resources/**/*.js"], languageOptions: { globals: globals.browser } },
];
