package model

// CountBlocks returns the number of blocks into which the services are grouped.
func (p *Prepared) CountBlocks() int { return len(p.blocks) }

// LoadBlock does the work that the first run of a block would do. It may be called concurrently.
func (p *Prepared) LoadBlock(index int) { p.blocks[index].getTelemetry() }
