package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
)

// TableSearches holds each Search by kind and ID, and tableSearchContents holds its SearchContent.
const (
	TableSearches       Table = 'Q'
	tableSearchContents Table = 'T'
)

// retainedSearchCount bounds the searches of one kind. A running search is never evicted.
const retainedSearchCount = 64

// Search is a scan, or a search for suggestions. The leader executes those that are running.
type Search struct {
	Kind string `json:"kind"`
	ID   string `json:"id"`
	// Caller is the team or the submitter whose share of the workers the search uses.
	Caller string `json:"caller"`
	// Subject is the scanned service, or the rehearsal for which alternatives are searched.
	Subject string `json:"subject,omitempty"`
	// Searches with equal Kind, Subject and InputKey have equal results.
	InputKey         string  `json:"input_key,omitempty"`
	TimeLimitSeconds float64 `json:"time_limit_seconds,omitempty"`
	IsRunning        bool    `json:"is_running,omitempty"`
	IsComplete       bool    `json:"is_complete,omitempty"`
	// Sequence orders the searches by their latest request. The ledger assigns it.
	Sequence uint64 `json:"sequence,omitempty"`
}

// SearchContent is the part of a search that the ledger does not interpret.
type SearchContent struct {
	// Document is what the API returns, and Checkpoint is what a new leader needs to continue.
	Document   json.RawMessage `json:"document"`
	Checkpoint json.RawMessage `json:"checkpoint,omitempty"`
}

type saveSearchInput struct {
	Search  Search        `json:"search"`
	Content SearchContent `json:"content"`
}

var (
	saveSearchCommand  = defineCommand("save_search", version2, applySaveSearch)
	touchSearchCommand = defineCommand("touch_search", version2, applyTouchSearch)
)

func (s Search) formatKey() string { return s.Kind + keySeparator + s.ID }

// SaveSearch adds a search, or updates a running one. It leaves a search that has ended unchanged, so a delayed
// checkpoint of a former leader cannot replace a result.
func (l *Ledger) SaveSearch(ctx context.Context, search Search, content SearchContent) error {
	_, err := saveSearchCommand.executeIdempotent(ctx, l, saveSearchInput{search, content})
	return err
}

func applySaveSearch(tx *transaction, input saveSearchInput) (none struct{}, err error) {
	search := input.Search
	if err := checkIdentifiers("search kind or ID", search.Kind, search.ID); err != nil {
		return none, err
	}
	stored, isStored := getRecord[Search](tx.View, TableSearches, search.formatKey())
	if isStored && !stored.IsRunning {
		return none, nil
	}
	search.Sequence = stored.Sequence
	if !isStored {
		tx.evictSearch(search.Kind)
		search.Sequence = tx.incrementCounter("searches")
	}
	tx.putRecord(TableSearches, search.formatKey(), search)
	tx.putRecord(tableSearchContents, search.formatKey(), input.Content)
	return none, nil
}

// evictSearch deletes the least recently requested search that has ended, if kind has retainedSearchCount searches.
func (tx *transaction) evictSearch(kind string) {
	searches := tx.ListSearches(kind)
	if len(searches) < retainedSearchCount {
		return
	}
	for _, search := range slices.Backward(searches) {
		if !search.IsRunning {
			tx.batch.Delete(TableSearches, search.formatKey())
			tx.batch.Delete(tableSearchContents, search.formatKey())
			return
		}
	}
}

// TouchSearch makes a stored search the most recently requested one.
func (l *Ledger) TouchSearch(ctx context.Context, search Search) error {
	_, err := touchSearchCommand.executeIdempotent(ctx, l, Search{Kind: search.Kind, ID: search.ID})
	return err
}

func applyTouchSearch(tx *transaction, search Search) (none struct{}, err error) {
	if stored, isStored := getRecord[Search](tx.View, TableSearches, search.formatKey()); isStored {
		stored.Sequence = tx.incrementCounter("searches")
		tx.putRecord(TableSearches, search.formatKey(), stored)
	}
	return none, nil
}

// ListSearches returns the searches of one kind, the most recently requested first.
func (v *View) ListSearches(kind string) []Search {
	return slices.SortedFunc(scanRecords[Search](v, TableSearches, kind+keySeparator), func(a, b Search) int {
		return cmp.Compare(b.Sequence, a.Sequence)
	})
}

// ListRunningSearches returns those of all kinds.
func (v *View) ListRunningSearches() []Search {
	return slices.DeleteFunc(slices.Collect(scanRecords[Search](v, TableSearches, "")), func(search Search) bool { return !search.IsRunning })
}

// GetSearchContent takes a search of the same view.
func (v *View) GetSearchContent(search Search) SearchContent {
	content, _ := getRecord[SearchContent](v, tableSearchContents, search.formatKey())
	return content
}
