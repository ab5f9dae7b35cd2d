package distributed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestExclusiveSlotGoesToTheMostUrgentWaiterAfterItsHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slot exclusiveSlot
		var order []int
		releaseHolder := testsupport.RequireValue(slot.acquire(t.Context(), 3))
		for index, priority := range []int{2, 1, 2, 0} {
			go func() {
				defer testsupport.RequireValue(slot.acquire(t.Context(), priority))()
				order = append(order, index)
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := slot.acquire(ctx, 0)
		testsupport.RequireError(t, err, context.DeadlineExceeded)
		releaseHolder()
		synctest.Wait()
		testsupport.AssertEqual(t, "order", order, []int{3, 1, 0, 2})
	})
}
