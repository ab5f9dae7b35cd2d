package csvtable

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestThousandsPointIsAmbiguousOnlyWithDecimalCommas(t *testing.T) {
	for row, isAmbiguous := range map[string]bool{
		";4.961;5,14": true, ";4.961;5": true, "\t5,14\t4.961": true,
		",4.961,5": false, ";4.961;5.14": false, ";4.961,5;5,14": false, ";0.961;5": false, ";1.004.961;5,14": false,
	} {
		var marks DecimalMarks
		for field := range strings.SplitSeq(row[1:], row[:1]) {
			marks.AddNumber(2, "rate", []byte(field))
		}
		testsupport.AssertEqual(t, "ambiguity of "+row, marks.Check("file", &Header{delimiter: row[0]}) != nil, isAmbiguous)
	}
}
