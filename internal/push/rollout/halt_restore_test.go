package rollout

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestClearedHaltIsHeldAgainAfterARestore(t *testing.T) {
	var halts HaltSet
	freeze := &twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "freeze"}}
	halts.ApplyNotice(NewClearedNotice("freeze"))
	testsupport.AssertEqual(t, "a delayed copy is held", halts.ApplyNotice(freeze), false)
	halts.ApplyNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: schema.RestoreHaltPrefix + "0123456789abcdef"}})
	testsupport.AssertEqual(t, "the halt is held after a restore", halts.ApplyNotice(freeze), true)
}
