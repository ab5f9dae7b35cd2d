package model

import "cmp"

// TaskRunner calls task for each index below count, possibly concurrently, and waits for all calls.
type TaskRunner func(count int, task func(index int)) error

func runTasksInOrder(count int, task func(index int)) error {
	for index := range count {
		task(index)
	}
	return nil
}

// forEachServiceRange divides the services among calls of visit, and returns the error of the first range that has one.
func (p *Prepared) forEachServiceRange(visit func(first, end int) error) error {
	const rangeLength = 64
	errs := make([]error, (len(p.recordings)+rangeLength-1)/rangeLength)
	err := p.runTasks(len(errs), func(index int) {
		errs[index] = visit(index*rangeLength, min((index+1)*rangeLength, len(p.recordings)))
	})
	return cmp.Or(append(errs, err)...)
}

// CountBlocks returns the number of blocks into which the services are grouped.
func (p *Prepared) CountBlocks() int { return len(p.blocks) }

// LoadBlock does the work that the first run of a block would do. It may be called concurrently.
func (p *Prepared) LoadBlock(index int) { p.blocks[index].getStored() }
