package ledger

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSearchKeepsItsResultUntilItIsEvicted(t *testing.T) {
	m := newStateMachine(t, "{}")
	saveSearch := func(id string, isRunning bool, document string) {
		input := saveSearchInput{Search{Kind: "scan", ID: id, IsRunning: isRunning}, SearchContent{Document: json.RawMessage(document)}}
		m.requireError(commitCommand(m, saveSearchCommand, input), nil)
	}
	getDocument := func(id string) string {
		return readState(m, func(view *View) string { return string(view.GetSearchContent(Search{Kind: "scan", ID: id}).Document) })
	}
	saveSearch("running", true, "1")
	saveSearch("touched", true, "2")
	saveSearch("touched", false, "3")
	saveSearch("touched", true, "4")
	testsupport.AssertEqual(t, "result after a delayed checkpoint", getDocument("touched"), "3")

	saveSearch("oldest", false, "5")
	m.requireError(commitCommand(m, touchSearchCommand, Search{Kind: "scan", ID: "touched"}), nil)
	for index := range retainedSearchCount - 2 {
		saveSearch(strconv.Itoa(index), false, "6")
	}
	documents := []string{getDocument("running"), getDocument("touched"), getDocument("oldest")}
	testsupport.AssertEqual(t, "documents after one eviction", documents, []string{"1", "3", ""})
	searchCount := readState(m, func(view *View) int { return len(view.ListSearches("scan")) })
	testsupport.AssertEqual(t, "search count", searchCount, retainedSearchCount)
}
