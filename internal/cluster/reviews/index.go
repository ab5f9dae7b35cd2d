// Package reviews finds the rehearsals that cover an edit of a Kubernetes object, and the edits that were admitted since a recording.
package reviews

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// bindingLifetime is how long a review admits its edits, which bounds the ledger's scan by a new leader.
const bindingLifetime = 7 * 24 * time.Hour

// Review is a rehearsal of manifests, with the edits of objects for which its change stands.
type Review struct {
	ID         string
	acceptedAt time.Time
	Submitter  access.Caller
	Change     *spec.Change
	bindings   []manifest.Binding
}

// Index finds the reviews of an object. It is a cache of the ledger's rehearsals.
type Index struct {
	mutex sync.Mutex
	// lastSequence is that of the newest rehearsal that the index has seen.
	lastSequence uint64
	// byKey holds the rehearsals by manifest.Binding.Key, oldest first.
	byKey       map[string][]*Review
	byID        map[string]*Review
	lastPruning time.Time
	// admissions holds the history's, oldest first, up to the event with lastEventSequence. Of consecutive ones by one review it has the last.
	admissions        []ledger.Event
	lastEventSequence uint64
	// admittedByKey holds the admitted edits of objects by manifest.Binding.Key, oldest first.
	admittedByKey map[string][]admittedEdit
}

type admittedEdit struct {
	binding    *manifest.Binding
	admittedAt time.Time
}

// addAdmittedEdits adds the object of an admission, or all objects of its review if the event names none.
func (x *Index) addAdmittedEdits(event ledger.Event) {
	review := x.byID[event.Rehearsal]
	if review == nil {
		return
	}
	for index := range review.bindings {
		if binding := &review.bindings[index]; event.BindingNumber == 0 || event.BindingNumber == index+1 {
			x.admittedByKey[binding.Key] = append(x.admittedByKey[binding.Key], admittedEdit{binding, event.Time})
		}
	}
}

// WasAdmitted reports whether any admission, up to the last ListAdmitted or ReadAdmissions, has the edit of binding.
func (x *Index) WasAdmitted(binding *manifest.Binding) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.ContainsFunc(x.admittedByKey[binding.Key], func(admitted admittedEdit) bool { return admitted.binding.HasSameEdit(binding) })
}

// ReadAdmissions makes WasAdmitted reflect view.
func (x *Index) ReadAdmissions(view *ledger.View) error {
	_, err := x.ListAdmitted(view, time.Now())
	return err
}

// ListAdmitted returns the review of each admission from start on, oldest first.
func (x *Index) ListAdmitted(view *ledger.View, start time.Time) ([]*Review, error) {
	x.mutex.Lock()
	var added []ledger.Event
	expiry, knownSequence := time.Now().Add(-bindingLifetime), x.lastEventSequence
	if err := x.addRehearsals(view, expiry); err != nil {
		x.mutex.Unlock()
		return nil, err
	}
	for event := range view.ScanHistory("") {
		if event.Sequence <= knownSequence || event.Time.Before(expiry) {
			break
		}
		if x.lastEventSequence = max(x.lastEventSequence, event.Sequence); event.Kind == ledger.EventAdmitted {
			added = append(added, ledger.Event{Time: event.Time, Rehearsal: event.Rehearsal, BindingNumber: event.BindingNumber})
		}
	}
	for _, event := range slices.Backward(added) {
		x.addAdmittedEdits(event)
		if last := len(x.admissions) - 1; last >= 0 && x.admissions[last].Rehearsal == event.Rehearsal {
			x.admissions = x.admissions[:last]
		}
		x.admissions = append(x.admissions, event)
	}
	for len(x.admissions) > 0 && x.admissions[0].Time.Before(expiry) {
		x.admissions = x.admissions[1:]
	}
	var ids []string
	for index := len(x.admissions) - 1; index >= 0 && !x.admissions[index].Time.Before(start); index-- {
		ids = append(ids, x.admissions[index].Rehearsal)
	}
	x.mutex.Unlock()
	slices.Reverse(ids)
	return x.FindRehearsals(view, ids...)
}

// ListRehearsals returns the rehearsals of view that have a binding of key for which matches is true, newest first.
func (x *Index) ListRehearsals(view *ledger.View, key string, matches func(*manifest.Binding) bool) (found []*Review, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	expiry := time.Now().Add(-bindingLifetime)
	if err := x.addRehearsals(view, expiry); err != nil {
		return nil, err
	}
	for _, rehearsal := range slices.Backward(x.byKey[key]) {
		if rehearsal.acceptedAt.After(expiry) && rehearsal.FindBinding(key, matches) != nil {
			found = append(found, rehearsal)
		}
	}
	return found, nil
}

// FindRehearsals returns those of ids that are reviews in view, in order.
func (x *Index) FindRehearsals(view *ledger.View, ids ...string) (found []*Review, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if err := x.addRehearsals(view, time.Now().Add(-bindingLifetime)); err != nil {
		return nil, err
	}
	for _, id := range ids {
		if rehearsal := x.byID[id]; rehearsal != nil {
			found = append(found, rehearsal)
		}
	}
	return found, nil
}

// FindBinding returns the first binding of key that matches accepts, or nil.
func (r *Review) FindBinding(key string, matches func(*manifest.Binding) bool) *manifest.Binding {
	for index := range r.bindings {
		if binding := &r.bindings[index]; binding.Key == key && matches(binding) {
			return binding
		}
	}
	return nil
}

// FindBindingNumber returns ledger.Event.BindingNumber for the edit of binding, which may be of another review.
func (r *Review) FindBindingNumber(binding *manifest.Binding) int {
	return 1 + slices.IndexFunc(r.bindings, func(own manifest.Binding) bool {
		return own.Key == binding.Key && own.Namespace == binding.Namespace && own.Digest == binding.Digest
	})
}

// addRehearsals adds those of view that are new, and removes those that were accepted before expiry.
func (x *Index) addRehearsals(view *ledger.View, expiry time.Time) error {
	var added []*Review
	newestSequence := x.lastSequence
	for stored := range view.ScanRehearsals(math.MaxUint64) {
		if stored.Sequence <= x.lastSequence || stored.AcceptedAt.Before(expiry) {
			break
		}
		if newestSequence = max(newestSequence, stored.Sequence); !bytes.Contains(stored.Request, []byte(`"bindings":`)) {
			continue
		}
		record, err := rehearsalrecord.Decode(stored)
		if err != nil {
			return err
		}
		submitter := record.GetSubmitter()
		submitter.Role = record.Submission.Role
		change, err := record.DecodeChange()
		if err != nil {
			return err
		}
		added = append(added, &Review{stored.ID, stored.AcceptedAt, submitter, change, record.Submission.Bindings})
	}
	if x.lastSequence = newestSequence; x.byKey == nil {
		x.byKey, x.byID, x.admittedByKey = map[string][]*Review{}, map[string]*Review{}, map[string][]admittedEdit{}
	}
	for _, rehearsal := range slices.Backward(added) {
		x.byID[rehearsal.ID] = rehearsal
		for _, binding := range rehearsal.bindings {
			if known := x.byKey[binding.Key]; len(known) == 0 || known[len(known)-1] != rehearsal {
				x.byKey[binding.Key] = append(known, rehearsal)
			}
		}
	}
	if time.Since(x.lastPruning) > time.Hour {
		x.lastPruning = time.Now()
		maps.DeleteFunc(x.byID, func(_ string, r *Review) bool { return r.acceptedAt.Before(expiry) })
		for key, known := range x.byKey {
			if x.byKey[key] = slices.DeleteFunc(known, func(r *Review) bool { return r.acceptedAt.Before(expiry) }); len(x.byKey[key]) == 0 {
				delete(x.byKey, key)
			}
		}
		for key, known := range x.admittedByKey {
			if x.admittedByKey[key] = slices.DeleteFunc(known, func(edit admittedEdit) bool { return edit.admittedAt.Before(expiry) }); len(x.admittedByKey[key]) == 0 {
				delete(x.admittedByKey, key)
			}
		}
	}
	return nil
}
