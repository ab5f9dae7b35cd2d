package snapshot

import (
	"encoding/binary"
	"slices"

	"github.com/kobaltline/twin/internal/base/spill"
)

// The samples of a spilled range are in a file, ordered by service instead of time, so that one read loads a service.
// Its extent has the offset of each time block's record, then the records, and then paddingBytes zero bytes.
const offsetBytes = 4

// spillRange moves the samples of a range, whose chunks must all be set, to file.
func (p *PackedCPU) spillRange(rangeIndex int, file *spill.File) {
	serviceRange := &p.ranges[rangeIndex]
	services := p.services[serviceRange.firstService:serviceRange.endService]
	// The services are visited backward, so that a record ends where the previously visited one starts.
	recordEnds, totalBytes := make([]int, len(p.blocks)), len(services)*(len(p.blocks)*offsetBytes+paddingBytes)
	for blockIndex, block := range serviceRange.blocks {
		recordEnds[blockIndex] = len(block.data) - paddingBytes
		totalBytes += recordEnds[blockIndex]
	}
	data, records := make([]byte, 0, totalBytes), make([][]byte, len(p.blocks))
	for index := len(services) - 1; index >= 0; index-- {
		for blockIndex, block := range serviceRange.blocks {
			start := min(int(block.offsets[index]), recordEnds[blockIndex])
			records[blockIndex], recordEnds[blockIndex] = block.data[start:recordEnds[blockIndex]], start
		}
		services[index].extentStart = len(data)
		data = appendExtent(data, records)
		services[index].extentEnd = len(data)
	}
	serviceRange.blocks, serviceRange.spilled = nil, file.Store(data)
}

func appendExtent(data []byte, records [][]byte) []byte {
	offset := len(records) * offsetBytes
	paddingOffset := offset
	for _, record := range records {
		paddingOffset += len(record)
	}
	for _, record := range records {
		start := offset
		if len(record) == 0 {
			start = paddingOffset
		}
		data = binary.LittleEndian.AppendUint32(data, uint32(start))
		offset += len(record)
	}
	for _, record := range records {
		data = append(data, record...)
	}
	return append(data, make([]byte, paddingBytes)...)
}

// loadedExtent caches the extent of one service.
type loadedExtent struct {
	service *packedService
	data    []byte
}

func (e *loadedExtent) getRecord(spilled spill.Section, service *packedService, blockIndex int) []byte {
	if e.service != service {
		size := service.extentEnd - service.extentStart
		e.data = slices.Grow(e.data[:0], size)[:size]
		spilled.CopyTo(e.data, service.extentStart)
		e.service = service
	}
	return e.data[binary.LittleEndian.Uint32(e.data[blockIndex*offsetBytes:]):]
}
