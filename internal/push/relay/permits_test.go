package relay

import (
	"context"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRequestsAreForwardedByUrgencyAndOnlyWhileTheyCanBeUsed(t *testing.T) {
	table, now := &New(Config{}).presence, time.Now()
	var pending []*pendingRequest
	addRequest := func(host string, age time.Duration, invitation *twinv1.Invitation) *stream {
		s := &stream{host: host, conn: &recordingLink{}}
		if table.updateStream(s, &twinv1.HostPresence{}); invitation != nil {
			invitation.Hosts = []string{host}
			table.forwardInvitation(invitation)
		}
		pending = append(pending, &pendingRequest{stream: s, receivedAt: now.Add(-age)})
		return s
	}
	addRequest("expiring", maxQueueTime+time.Millisecond, &twinv1.Invitation{Rollout: "a", Urgent: true})
	addRequest("superseded", 0, nil).requestCount++
	addRequest("older poll", time.Second, nil)
	addRequest("surveyed", 0, &twinv1.Invitation{Rollout: "a", Survey: &twinv1.Survey{}})
	addRequest("second link", 0, &twinv1.Invitation{Rollout: "a"}).isSecondary = true
	addRequest("stage", time.Second, &twinv1.Invitation{Rollout: "a"})
	addRequest("rollback", 2*time.Second, &twinv1.Invitation{Rollout: "b", Urgent: true}).isSecondary = true
	var hosts []string
	for _, entry := range sortRequests(pending, now) {
		hosts = append(hosts, entry.stream.host)
	}
	testsupport.AssertEqual(t, "order", hosts, []string{"rollback", "stage", "second link", "surveyed", "older poll"})
}

func TestBatchIsSizedForItsTargetDuration(t *testing.T) {
	for duration, expected := range map[time.Duration]int{
		time.Millisecond: maxBatchRequestCount, 2 * targetBatchDuration: 600, time.Minute: minTimedBatchRequestCount,
	} {
		testsupport.AssertEqual(t, "limit after "+duration.String(), resizeBatch(1200, 1200, duration), expected)
	}
}

func TestSecondBatchNeedsABacklogAndFailuresOfOneServerCountOnce(t *testing.T) {
	now, f := time.Now(), &forwarder{batchLimit: minTimedBatchRequestCount}
	addRequests := func(count int) {
		for range count {
			f.pending = append(f.pending, &pendingRequest{stream: &stream{}, request: &twinv1.PermitRequest{}, receivedAt: now})
		}
	}
	addRequests(minTimedBatchRequestCount + 1)
	first := f.takeBatch(now)
	testsupport.AssertEqual(t, "a second batch for one request", f.mayForward(), false)
	addRequests(2 * minTimedBatchRequestCount)
	testsupport.AssertEqual(t, "a second batch for a backlog", f.mayForward(), true)
	second := f.takeBatch(now)
	testsupport.AssertEqual(t, "a third batch", f.mayForward(), false)
	for _, entries := range [][]*pendingRequest{first, second} {
		f.finishBatch(batchResult{entries: entries, err: context.DeadlineExceeded}, 3)
	}
	testsupport.AssertEqual(t, "requests, server and limit", []int{len(f.pending), f.serverIndex, f.batchLimit}, []int{3*minTimedBatchRequestCount + 1, 1, minTimedBatchRequestCount / 2})
}
