package health

// Lifecycle holds what the leaders have observed of one host of one service. Its times are readings of a
// clock that rises across leaders, and 0 means never. The zero value is a host whose agent has never connected.
type Lifecycle struct {
	// DiskID identifies the agent's data directory. It is empty for an agent that reports none.
	DiskID      string
	IsConnected bool
	// JoinedAt is the time of the first connection, and ReimagedAt that of the last change of DiskID.
	JoinedAt, ReimagedAt int64
	// StoppedAt is the time of the last disconnection that followed a healthy host's shutdown notice,
	// and VanishedAt that of the last other one.
	StoppedAt, VanishedAt int64
	// RecordingID is that of the latest recording at the last disconnection.
	RecordingID string
}

// GetDisconnectionTime returns the time of the last disconnection of either kind.
func (l Lifecycle) GetDisconnectionTime() int64 { return max(l.StoppedAt, l.VanishedAt) }

// HasLeftSince reports whether the host is disconnected, and was connected at or after start.
func (l Lifecycle) HasLeftSince(start int64) bool {
	return !l.IsConnected && l.GetDisconnectionTime() > start
}

// IsStopped reports whether the host is disconnected after a shutdown notice.
func (l Lifecycle) IsStopped() bool { return !l.IsConnected && l.StoppedAt > l.VanishedAt }

// ObserveConnection returns the lifecycle of a host whose agent is connected at now.
func (l Lifecycle) ObserveConnection(now int64, diskID string) Lifecycle {
	if l.JoinedAt == 0 {
		l.JoinedAt = now
	}
	if l.DiskID != "" && diskID != "" && l.DiskID != diskID {
		l.ReimagedAt = now
		if l.IsConnected {
			l.VanishedAt = now
		}
	}
	l.DiskID, l.IsConnected, l.RecordingID = diskID, true, ""
	return l
}

// ObserveDisconnection returns the lifecycle of a host without a connected agent at now.
func (l Lifecycle) ObserveDisconnection(now int64, hasShutdownNotice bool, recordingID string) Lifecycle {
	if !l.IsConnected && (l.IsStopped() || !hasShutdownNotice) {
		return l
	}
	l.IsConnected, l.RecordingID = false, recordingID
	if hasShutdownNotice {
		l.StoppedAt = now
	} else {
		l.VanishedAt = now
	}
	return l
}
