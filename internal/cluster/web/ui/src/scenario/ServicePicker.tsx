import type { Playback } from "../api/rehearsal";

/** Suggests the affected services, and accepts the name of any other. */
export function ServicePicker({ playback, onSelect }: { playback: Playback; onSelect: (service: string) => void }) {
  const submitName = (input: HTMLInputElement) => {
    if (input.value.trim()) onSelect(input.value.trim());
    input.value = "";
  };
  return (
    <div class="service-picker">
      <span class="secondary">Service</span>
      <strong>{playback.service}</strong>
      <input
        list="affected-services"
        aria-label="Show another service"
        placeholder="Show another service"
        onChange={(event) => submitName(event.currentTarget)}
      />
      <datalist id="affected-services">
        {playback.affected_services.map(({ service }) => (
          <option value={service} />
        ))}
      </datalist>
    </div>
  );
}
