// Package cpumeter divides the CPU time of this process among its activities.
//
// Go has no per-goroutine CPU clock, and a thread clock would omit the garbage
// collection, encryption and socket work that an activity causes on other threads.
// The meter instead reads the process clock whenever an activity starts or stops,
// and splits each interval equally among the activities that were running. One
// account is an estimate, but the sum over accounts omits nothing.
package cpumeter

import (
	"sync"
	"syscall"
	"time"
)

// ReadProcessTime returns the user and system CPU time of this process.
func ReadProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Meter is safe for concurrent use.
type Meter struct {
	readClock func() time.Duration

	mutex         sync.Mutex
	lastReading   time.Duration
	activityCount int
	// share is the time charged so far to an activity that has always been running.
	share time.Duration
}

// New returns a meter that reads CPU time from readClock.
func New(readClock func() time.Duration) *Meter {
	return &Meter{readClock: readClock, lastReading: readClock()}
}

// Account accumulates the CPU time of any number of activities.
type Account struct {
	meter         *Meter
	parent        *Account
	activityCount int
	settledShare  time.Duration
	total         time.Duration
}

// NewAccount returns an empty account.
func (m *Meter) NewAccount() *Account { return &Account{meter: m} }

// NewSubaccount returns an empty account whose charges a gets too.
func (a *Account) NewSubaccount() *Account { return &Account{meter: a.meter, parent: a} }

// StartActivities charges the account for count single-threaded activities until
// the returned function is called.
func (a *Account) StartActivities(count int) (stop func()) {
	a.update(count, 0)
	return func() { a.update(-count, 0) }
}

// AddTime adds CPU time that another process used.
func (a *Account) AddTime(duration time.Duration) { a.update(0, duration) }

// ReadTotal returns the time charged so far.
func (a *Account) ReadTotal() time.Duration { return a.update(0, 0) }

func (a *Account) update(activityDelta int, externalTime time.Duration) time.Duration {
	meter := a.meter
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	reading := meter.readClock()
	if meter.activityCount > 0 {
		meter.share += (reading - meter.lastReading) / time.Duration(meter.activityCount)
	}
	meter.lastReading = reading
	for charged := a; charged != nil; charged = charged.parent {
		charged.total += (meter.share-charged.settledShare)*time.Duration(charged.activityCount) + externalTime
		charged.settledShare = meter.share
		charged.activityCount += activityDelta
	}
	meter.activityCount += activityDelta
	return a.total
}
