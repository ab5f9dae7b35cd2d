package snapshot

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Format version 1 stores telemetry as compressed differences, which must be decoded as a whole.
// That encoding also defines Snapshot.RecordingDigest in every later version, so that a recording
// keeps its random numbers and trace digests.

const deltaFormatVersion = 1

var deltaRangeLimits = rangeLimits{meanServiceCount: 512, maxSlotCount: 100_000}

func countMemberSamples(services []Service, block sampleBlock) int {
	count := 0
	for i := range services {
		for slot := range services[i].Slots {
			member := block.intersectMembership(services[i].Slots[slot].getMembership())
			count += member.end - member.start
		}
	}
	return count
}

// encodeDeltas writes, slot by slot, the zigzag difference of each sample from the one before:
// first all low bytes, then all high bytes, so that each half gets its own entropy coding.
func encodeDeltas(services []Service, block sampleBlock) []byte {
	count := countMemberSamples(services, block)
	content := make([]byte, 2*count)
	position, previous := 0, uint16(0)
	for i := range services {
		cpu, slots := services[i].CPU, services[i].Slots
		for slot := range slots {
			member := block.intersectMembership(slots[slot].getMembership())
			for sample := member.start; sample < member.end; sample++ {
				value := cpu[sample*len(slots)+slot]
				difference := int16(value - previous)
				zigzag := uint16(difference<<1 ^ difference>>15)
				content[position], content[count+position] = byte(zigzag), byte(zigzag>>8)
				position, previous = position+1, value
			}
		}
	}
	return content
}

// decodeDeltas reverses encodeDeltas into the allocated CPU columns of services.
func decodeDeltas(content []byte, services []Service, block sampleBlock) error {
	count := countMemberSamples(services, block)
	if len(content) != 2*count {
		return errMalformedChunk
	}
	position, value := 0, uint16(0)
	for i := range services {
		cpu, slots := services[i].CPU, services[i].Slots
		for slot := range slots {
			member := block.intersectMembership(slots[slot].getMembership())
			for sample := member.start; sample < member.end; sample++ {
				zigzag := uint16(content[position]) | uint16(content[count+position])<<8
				value += zigzag>>1 ^ -(zigzag & 1)
				if value > CPUScale {
					return errMalformedChunk
				}
				cpu[sample*len(slots)+slot] = value
				position++
			}
		}
	}
	return nil
}

// computeRecordingDigest returns the digest of the recording that format version 1 would store for the fleet.
func (f *Fleet) computeRecordingDigest() (string, error) {
	recording := f.summarizeRecording()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	setDigest := func(digest *string, encode func() []byte) {
		group.Go(func() (err error) {
			*digest, err = new(chunkSet).addContent(encode())
			return err
		})
	}
	setDigest(&recording.HostsChunk, func() []byte { return f.encodeIndex(true) })
	setDigest(&recording.CallsChunk, func() []byte { return encodeCalls(f.Calls) })
	setDigest(&recording.MembershipChunk, func() []byte { return encodeMembership(f.Services) })
	if f.HasMachines() {
		setDigest(&recording.MachinesChunk, f.encodeMachines)
	}
	blocks := f.splitIntoBlocks()
	for _, services := range deltaRangeLimits.splitIntoRanges(f.Services) {
		digests := make([]string, len(blocks))
		recording.Telemetry = append(recording.Telemetry, ServiceRange{ServiceCount: len(services), BlockChunks: digests})
		for i, block := range blocks {
			setDigest(&digests[i], func() []byte { return encodeDeltas(services, block) })
		}
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	return recording.computeDigest()
}
