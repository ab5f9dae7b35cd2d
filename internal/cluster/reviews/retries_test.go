package reviews

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestOutdatedEditPrecedesLaterRelatedOnes(t *testing.T) {
	fleet := &snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 2}, {Name: "mail", HostCount: 2}, {Name: "web", HostCount: 2}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Kind: snapshot.CallAsync, Share: 1}},
	}).Fleet
	newReview := func(service string) *Review {
		return &Review{Change: &spec.Change{Services: spec.ServiceSet{Names: []string{service}}}}
	}
	var queue RetryQueue
	slow, later, now := newReview("api"), newReview("web"), time.Now()
	assertAdmission := func(description string, review *Review, expected bool) {
		t.Helper()
		testsupport.AssertEqual(t, description, queue.TryAdmission(fleet, review, now), expected)
	}
	queue.RecordRetry(slow, now)
	assertAdmission("the edit that outdates the slow one", newReview("web"), true)
	assertAdmission("a later edit", later, false)
	queue.RecordRetry(later, now)
	assertAdmission("an unrelated edit", newReview("mail"), true)
	assertAdmission("the slow edit", slow, true)
	assertAdmission("an edit after the second in the queue", newReview("web"), false)
	for end := now.Add(maxPriorityTime); !now.After(end); now = now.Add(time.Second) {
		queue.RecordRetry(later, now)
	}
	assertAdmission("an edit after maxPriorityTime", newReview("web"), true)

	queue.RecordRetry(slow, now)
	assertAdmission("the edit that outdates the slow one again", newReview("web"), true)
	now = now.Add(2 * retryTimeout)
	assertAdmission("an edit after the other clients have gone", newReview("web"), true)
}
