package link

// Splice copies the frames of each link to the other. It closes both and returns when either has ended.
func Splice(first, second *Conn) {
	go copyFrames(first, second)
	copyFrames(second, first)
}

func copyFrames(destination, source *Conn) {
	defer destination.FlushAndClose()
	for frame, err := source.Receive(); err == nil; frame, err = source.Receive() {
		destination.Send(frame)
	}
}
