package snapshot

import (
	"encoding/binary"
	"math/bits"
)

// A telemetry chunk is not compressed further. For each of its time blocks, it has one record for each service
// with a member in the block, and then paddingBytes zero bytes. A record is a little-endian bit
// string, padded to whole bytes:
//
//	hasScale (1 bit), and if it is set, scale; otherwise the scale is 1
//	minBase, baseBits, minWidth, widthBits
//	hasSummaries (1 bit), and if it is set, countBits and for each sample of the block:
//	    serving hosts (countBits), highest CPU, sum of CPU and deficit (each countBits + valueFieldBits)
//	for each slot that is a member in the block:
//	    base - minBase (baseBits), width - minWidth (widthBits)
//	    for each sample of its membership: cpu/scale - base (width bits)
//
// A decoded value above CPUScale counts as CPUScale.
const (
	valueFieldBits = 14 // scale, minBase and highest CPU
	sizeFieldBits  = 4  // baseBits and minWidth
	widthFieldBits = 3  // widthBits
	countFieldBits = 5  // countBits
	// paddingBytes lets a reader load 8 bytes at any position of a record.
	paddingBytes = 8
)

type recordHeader struct {
	scale, minBase, baseBits, minWidth, widthBits uint
	// countBits is 0 in a record without summaries.
	countBits uint
}

// slotExtent describes the samples of one member in a time block.
type slotExtent struct {
	slot        int
	samples     sampleBlock
	base, width uint
}

// recordWriter appends records to data.
type recordWriter struct {
	data []byte
	// pending holds the pendingBitCount bits that follow data.
	pending         uint64
	pendingBitCount uint
	extents         []slotExtent
	servingCPU      CPUBlock
}

// writeBits writes at most 32 bits.
func (w *recordWriter) writeBits(value, bitCount uint) {
	w.pending |= uint64(value) << w.pendingBitCount
	w.pendingBitCount += bitCount
	if w.pendingBitCount >= 32 {
		w.data = binary.LittleEndian.AppendUint32(w.data, uint32(w.pending))
		w.pending, w.pendingBitCount = w.pending>>32, w.pendingBitCount-32
	}
}

// writeOptional writes a flag, and then value unless it is defaultValue.
func (w *recordWriter) writeOptional(value, defaultValue, bitCount uint) {
	if value == defaultValue {
		w.writeBits(0, 1)
	} else {
		w.writeBits(1|value<<1, 1+bitCount)
	}
}

// writeRecord encodes one time block of a service.
func (w *recordWriter) writeRecord(service *Service, members []membership, block sampleBlock) {
	cpu := service.CPU
	header := w.measureExtents(cpu, members, block)
	if len(w.extents) == 0 {
		return
	}
	header.countBits = w.selectCountBits(service.Slots)
	w.writeOptional(header.scale, 1, valueFieldBits)
	w.writeBits(header.minBase, valueFieldBits)
	w.writeBits(header.baseBits, sizeFieldBits)
	w.writeBits(header.minWidth, sizeFieldBits)
	w.writeBits(header.widthBits, widthFieldBits)
	w.writeOptional(header.countBits, 0, countFieldBits)
	if header.countBits != 0 {
		w.writeSummaries(service, block, header.countBits)
	}
	for _, extent := range w.extents {
		w.writeBits(extent.base-header.minBase, header.baseBits)
		w.writeBits(extent.width-header.minWidth, header.widthBits)
		for sample := extent.samples.start; sample < extent.samples.end; sample++ {
			w.writeBits(uint(cpu[sample*len(members)+extent.slot]/uint16(header.scale))-extent.base, extent.width)
		}
	}
	size := len(w.data) + int(w.pendingBitCount+7)/8
	w.data = binary.LittleEndian.AppendUint32(w.data, uint32(w.pending))[:size]
	w.pending, w.pendingBitCount = 0, 0
}

// measureExtents sets w.extents, and returns the header that suits them.
func (w *recordWriter) measureExtents(cpu []uint16, members []membership, block sampleBlock) recordHeader {
	header := recordHeader{
		scale: findCommonDivisor(cpu[block.start*len(members) : block.end*len(members)]), minBase: CPUScale, minWidth: valueFieldBits,
	}
	var maxBase, maxWidth uint
	w.extents = w.extents[:0]
	for slot, member := range members {
		samples := block.intersectMembership(member)
		if samples.start == samples.end {
			continue
		}
		lowest, highest := uint(CPUScale), uint(0)
		for sample := samples.start; sample < samples.end; sample++ {
			value := uint(cpu[sample*len(members)+slot])
			lowest, highest = min(lowest, value), max(highest, value)
		}
		base, width := lowest/header.scale, uint(bits.Len((highest-lowest)/header.scale))
		w.extents = append(w.extents, slotExtent{slot, samples, base, width})
		header.minBase, header.minWidth = min(header.minBase, base), min(header.minWidth, width)
		maxBase, maxWidth = max(maxBase, base), max(maxWidth, width)
	}
	header.baseBits, header.widthBits = uint(bits.Len(maxBase-header.minBase)), uint(bits.Len(maxWidth-header.minWidth))
	return header
}

// findCommonDivisor returns the greatest common divisor of values, and at least 1. It is 100 for
// telemetry in whole percents.
func findCommonDivisor(values []uint16) uint {
	var divisor uint16
	for _, value := range values {
		for value != 0 {
			divisor, value = value, divisor%value
		}
		if divisor == 1 {
			break
		}
	}
	return uint(max(divisor, 1))
}

// loadBits returns at least 57 bits of data, from a bit position on.
func loadBits(data []byte, position uint) uint64 {
	return binary.LittleEndian.Uint64(data[position/8:]) >> (position % 8)
}

// splitBits returns the lowest bitCount bits of word, and the others.
func splitBits(word uint64, bitCount uint) (field uint, rest uint64) {
	return uint(word & (1<<(bitCount%64) - 1)), word >> (bitCount % 64)
}

// decode reads the header at the start of record, and returns the bit positions of the parts that follow.
func (h *recordHeader) decode(record []byte, sampleCount int) (summariesPosition, slotsPosition uint) {
	hasScale, word := splitBits(loadBits(record, 0), 1)
	h.scale = 1
	if hasScale == 1 {
		h.scale, word = splitBits(word, valueFieldBits)
	}
	h.minBase, word = splitBits(word, valueFieldBits)
	h.baseBits, word = splitBits(word, sizeFieldBits)
	h.minWidth, word = splitBits(word, sizeFieldBits)
	h.widthBits, word = splitBits(word, widthFieldBits)
	position := 2 + (1+hasScale)*valueFieldBits + 2*sizeFieldBits + widthFieldBits
	hasSummaries, word := splitBits(word, 1)
	if hasSummaries == 0 {
		return position, position
	}
	h.countBits, _ = splitBits(word, countFieldBits)
	position += countFieldBits
	return position, position + uint(sampleCount)*countSummaryBits(h.countBits)
}

// measureRecord returns the size in bytes of the record at the start of data, which ends with the
// chunk's padding. unpackRecord accepts every record for which isComplete is true.
func measureRecord(data []byte, members []membership, block sampleBlock) (size int, isComplete bool) {
	if len(data) < paddingBytes {
		return 0, false
	}
	var header recordHeader
	_, position := header.decode(data, block.end-block.start)
	limit := uint(len(data)-paddingBytes) * 8
	for _, member := range members {
		samples := block.intersectMembership(member)
		if samples.start == samples.end {
			continue
		}
		width, _ := splitBits(loadBits(data, min(position+header.baseBits, limit)), header.widthBits)
		width += header.minWidth
		position += header.baseBits + header.widthBits + width*uint(samples.end-samples.start)
		if width > valueFieldBits || position > limit {
			return 0, false
		}
		size = int(position+7) / 8
	}
	return size, true
}

// unpackRecord writes the members' samples to values, which has a row for each sample of the block.
func unpackRecord(record []byte, members []membership, block sampleBlock, minCPU uint16, values []uint16) {
	var header recordHeader
	_, position := header.decode(record, block.end-block.start)
	for slot, member := range members {
		samples := block.intersectMembership(member)
		if samples.start == samples.end {
			continue
		}
		base, word := splitBits(loadBits(record, position), header.baseBits)
		width, _ := splitBits(word, header.widthBits)
		base, width, position = base+header.minBase, width+header.minWidth, position+header.baseBits+header.widthBits
		column := values[(samples.start-block.start)*len(members)+slot : (samples.end-block.start)*len(members)]
		unpackColumn(record, position, base, width, column, uint(len(members)))
		position += width * uint(samples.end-samples.start)
		if header.scale != 1 || base < uint(minCPU) || base+1<<(width%64) > CPUScale {
			for index := 0; index < len(column); index += len(members) {
				column[index] = max(uint16(min(uint(column[index])*header.scale, CPUScale)), minCPU)
			}
		}
	}
}

// unpackColumn sets the elements of column whose index is a multiple of stride to base plus
// successive fields of width bits. Inlined, its variables would not stay in registers.
//
//go:noinline
func unpackColumn(record []byte, position, base, width uint, column []uint16, stride uint) {
	mask := uint(1)<<(width%64) - 1
	for index := uint(0); index < uint(len(column)); index += stride {
		offset := position / 8
		column[index] = uint16(base + uint(binary.LittleEndian.Uint32(record[offset:offset+4:offset+4]))>>(position%8)&mask)
		position += width
	}
}
