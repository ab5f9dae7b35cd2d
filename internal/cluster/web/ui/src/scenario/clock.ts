import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { useUrlParameter } from "../routing";

const FRAME_MILLISECONDS = 100;
/** Browsers limit the rate of history updates, so the URL gets the time only once it has not changed for this long. */
const URL_DELAY_MILLISECONDS = 300;

/** Virtual seconds per wall-clock second. The first is the default. */
export const SPEEDS = [60, 300, 1200];

/** The virtual time of a playback. It starts paused at the time in the URL, or else at the end, where the whole run is visible. */
export function usePlaybackClock(durationSeconds: number) {
  const [urlTime, setUrlTime] = useUrlParameter("t");
  const parseTime = (text: string) => (/^\d+$/.test(text) ? Math.min(Number(text), durationSeconds) : durationSeconds);
  const [time, setTime] = useState(parseTime(urlTime));
  // A time in the URL that the clock has not written comes from the user.
  const writtenTime = useRef(urlTime);
  useLayoutEffect(() => {
    if (urlTime !== writtenTime.current) setTime(parseTime(urlTime));
    writtenTime.current = urlTime;
    const timer = setTimeout(() => {
      writtenTime.current = time < durationSeconds ? String(Math.floor(time)) : "";
      setUrlTime(writtenTime.current);
    }, URL_DELAY_MILLISECONDS);
    return () => clearTimeout(timer);
  }, [time, urlTime]);
  const [speed, setSpeed] = useState(SPEEDS[0]!);
  const [isStarted, setIsStarted] = useState(false);
  const isPlaying = isStarted && time < durationSeconds;
  useEffect(() => {
    if (!isPlaying) return;
    let previous = performance.now();
    const timer = setInterval(() => {
      const elapsedMilliseconds = performance.now() - previous;
      previous += elapsedMilliseconds;
      setTime((current) => Math.min(durationSeconds, current + (speed * elapsedMilliseconds) / 1000));
    }, FRAME_MILLISECONDS);
    return () => clearInterval(timer);
  }, [isPlaying, speed, durationSeconds]);
  const togglePlaying = () => {
    if (time >= durationSeconds) setTime(0);
    setIsStarted(!isPlaying);
  };
  const seekTo = (seconds: number) => {
    setIsStarted(isPlaying);
    setTime(seconds);
  };
  return { time, speed, isPlaying, setSpeed, togglePlaying, seekTo };
}
