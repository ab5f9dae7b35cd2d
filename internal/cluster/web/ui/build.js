// Builds ../assets, which the Go binary embeds.
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { build } from "esbuild";

const outputDirectory = "../assets";
rmSync(outputDirectory, { recursive: true, force: true });
cpSync("static", outputDirectory, { recursive: true });
await build({
  entryPoints: { console: "src/main.tsx", styles: "src/styles/index.css" },
  outdir: outputDirectory,
  bundle: true,
  minify: true,
  target: "es2022",
  banner: { js: "/* Generated from internal/cluster/web/ui. Third-party licenses: licenses.txt */" },
});

const { dependencies } = JSON.parse(readFileSync("package.json", "utf8"));
const notices = Object.entries(dependencies).map(
  ([name, version]) => `${name} ${version}\n\n${readFileSync(`node_modules/${name}/LICENSE`, "utf8").trim()}\n`,
);
writeFileSync(`${outputDirectory}/licenses.txt`, notices.join("\n---\n\n").replaceAll("\r", ""));
