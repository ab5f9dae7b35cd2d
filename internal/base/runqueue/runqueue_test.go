package runqueue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func assertCores(t *testing.T, description, expected string, runs ...*Run) {
	t.Helper()
	actual := ""
	for _, run := range runs {
		actual += map[bool]string{true: "1", false: "0"}[run.HasCore()]
	}
	testsupport.AssertEqual(t, description, actual, expected)
}

func TestUrgentRunPausesTheNewestLessUrgentOne(t *testing.T) {
	queue := New(2)
	first, second, third := queue.NewTicket(1).Enqueue(false), queue.NewTicket(1).Enqueue(false), queue.NewTicket(1).Enqueue(false)
	assertCores(t, "equal priorities", "110", first, second, third)
	urgent := queue.NewTicket(0).Enqueue(true)
	assertCores(t, "with an urgent run", "1001", first, second, third, urgent)
	urgent.Finish()
	first.Finish()
	assertCores(t, "after two have finished", "11", second, third)
}

func TestOneStarvedRunExecutesBesideMoreUrgentOnes(t *testing.T) {
	queue := New(1)
	starved := queue.NewTicket(2)
	runs := []*Run{queue.NewTicket(0).Enqueue(false), starved.NewSharedTicket().Enqueue(false), starved.Enqueue(false)}
	assertCores(t, "before", "100", runs...)
	starved.MarkStarved()
	assertCores(t, "after", "110", runs...)
}

func TestReservationPausesOnlyLessUrgentRuns(t *testing.T) {
	queue := New(2)
	equal, background := queue.NewTicket(1).Enqueue(false), queue.NewTicket(2).Enqueue(false)
	release := queue.ReserveCores(1, 2)
	assertCores(t, "during the reservation", "10", equal, background)
	release()
	assertCores(t, "after it", "11", equal, background)
}

func TestShortRunSharesTheCoreOfALongOneOfItsPriority(t *testing.T) {
	queue := New(1)
	long, short, nextShort := queue.NewTicket(1).Enqueue(false), queue.NewTicket(1).Enqueue(true), queue.NewTicket(1).Enqueue(true)
	assertCores(t, "cores", "1100", long, short, nextShort, queue.NewTicket(2).Enqueue(true))
	short.MarkLong()
	assertCores(t, "after the short run has become long", "101", long, short, nextShort)
}

func TestShortAndLongRunsDivideSeveralCores(t *testing.T) {
	ticket := New(4).NewTicket(1)
	var runs []*Run
	for index := range 8 {
		runs = append(runs, ticket.Enqueue(index >= 4))
	}
	assertCores(t, "four of each kind", "11001100", runs...)
	for _, run := range runs[:3] {
		run.Finish()
	}
	assertCores(t, "one long run", "11110", runs[3:]...)
}

func TestSharedRunInheritsThePriorityOfItsWaiters(t *testing.T) {
	queue := New(1)
	shared, waiter := queue.NewTicket(2).NewSharedTicket(), queue.NewTicket(2)
	control, other := shared.Enqueue(false), queue.NewTicket(1).Enqueue(false)
	shared.AddWaiter(waiter)
	assertCores(t, "before", "01", control, other)
	waiter.SetPriority(0)
	assertCores(t, "after", "10", control, other)
}

func TestLongRunsShareIdleCoresEqually(t *testing.T) {
	ticket := New(8).NewTicket(0)
	run := ticket.Enqueue(false)
	ticket.Enqueue(true)
	testsupport.AssertEqual(t, "beside a short run", run.ComputeCoreShare(), 8)
	ticket.Enqueue(false)
	testsupport.AssertEqual(t, "beside a long run", run.ComputeCoreShare(), 4)
}

func TestUrgentRunClaimsTheCoresOfLessUrgentOnes(t *testing.T) {
	queue := New(3)
	first, second, urgent := queue.NewTicket(1).Enqueue(false), queue.NewTicket(1).Enqueue(false), queue.NewTicket(0).Enqueue(false)
	testsupport.AssertEqual(t, "share", urgent.ComputeCoreShare(), 3)
	urgent.ClaimCores(2)
	assertCores(t, "during the claim", "101", first, second, urgent)
	urgent.ClaimCores(1)
	assertCores(t, "after the claim", "111", first, second, urgent)
}

func TestWaitEndsWithACoreOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(1)
		first, second := queue.NewTicket(0).Enqueue(false), queue.NewTicket(0).Enqueue(false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testsupport.RequireError(t, second.Wait(ctx), context.DeadlineExceeded)
		time.AfterFunc(time.Second, first.Finish)
		testsupport.RequireNoError(t, second.Wait(t.Context()))
		second.Finish()
		time.Sleep(time.Second)
		busyCoreCount, busyTime := queue.ReadUsage()
		testsupport.AssertEqual(t, "busy cores", busyCoreCount, 0)
		testsupport.AssertEqual(t, "busy time", busyTime, 2*time.Second)
	})
}

func TestGroupsTakeTurns(t *testing.T) {
	queue := New(2)
	heavy, light := queue.NewGroupTicket(1, "heavy"), queue.NewGroupTicket(1, "light")
	assertCores(t, "cores", "10010", heavy.Enqueue(false), heavy.Enqueue(false), heavy.Enqueue(false), light.Enqueue(false), light.Enqueue(false))
}
