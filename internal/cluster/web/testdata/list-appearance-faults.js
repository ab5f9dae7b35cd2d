async () => {
  const MIN_CONTRAST = 4.5;
  const MIN_TRACK_PIXELS = 240;
  // Charts resize in the frame after their containers.
  await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
  const context = new OffscreenCanvas(1, 1).getContext("2d");
  // The relative luminance of WCAG 2, plus its offset of 0.05.
  const computeLuminance = (color) => {
    context.fillStyle = color;
    context.fillRect(0, 0, 1, 1);
    const [red, green, blue] = [...context.getImageData(0, 0, 1, 1).data]
      .map((byte) => byte / 255)
      .map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  };
  const hasLowContrast = (element) => {
    const { color, backgroundColor } = getComputedStyle(element);
    const ratio = computeLuminance(color) / computeLuminance(backgroundColor);
    return Math.max(ratio, 1 / ratio) < MIN_CONTRAST;
  };
  const listFaults = (fault, selector, hasFault) =>
    [...document.querySelectorAll(selector)]
      .filter(hasFault)
      .map((element) => `${element.tagName} "${element.textContent.slice(0, 40)}" ${fault}`);
  return [
    ...listFaults("has low contrast", ".badge, button.primary, button.danger", hasLowContrast),
    ...listFaults("overflows", "html, .panel, .table, button", (element) => element.scrollWidth > element.clientWidth + 1),
    ...listFaults("overflows downward", ".panel", (element) => element.scrollHeight > element.clientHeight + 1),
    ...listFaults("is too narrow", ".track", (element) => element.clientWidth < MIN_TRACK_PIXELS),
  ];
}
