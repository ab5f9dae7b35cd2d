package prefetch

import "testing"

func TestBatchReadsOnlyItsRanges(t *testing.T) {
	for start := range 2 * cacheLineBytes {
		for length := range 3 * cacheLineBytes {
			buffer := make([]byte, 6*cacheLineBytes)
			for index := range buffer {
				if index < start || index >= start+length {
					buffer[index] = 1
				}
			}
			var batch Batch
			AddSlice(&batch, buffer[start:start+length])
			AddEnd(&batch, buffer[start:start+length])
			if hadRanges := batch.Flush(); hadRanges != (length > 0) || batch.checksum != 0 || batch.Flush() {
				t.Fatalf("start %d, length %d: Flush returned %t and read %d bytes outside the range", start, length, hadRanges, batch.checksum)
			}
		}
	}
}
