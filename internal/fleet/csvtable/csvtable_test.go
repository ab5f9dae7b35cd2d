package csvtable

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// readRows returns "line:host/zone" for every record.
func readRows(content string, blockBytes int) (rows []string, err error) {
	reader, err := newReader("hosts.csv", strings.NewReader(content), blockBytes, []string{"host"})
	if err != nil {
		return nil, err
	}
	var host, zone, capacity int
	err = reader.Header.BindColumns(
		Column{&host, []string{"host"}, true}, Column{&zone, []string{"zone"}, true}, Column{&capacity, []string{"capacity"}, false})
	if err != nil {
		return nil, err
	}
	err = reader.VisitRecords(func(line int, record Record) error {
		rows = append(rows, fmt.Sprintf("%d:%s/%s", line, record.GetField(host), record.GetField(zone)))
		return nil
	})
	return rows, err
}

func TestReaderAcceptsExportedForms(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("host\tzone\r\na\tz\r\nb\ty\r\n")
	if err != nil {
		t.Fatal(err)
	}
	const plain = "2:a/z 3:b/y"
	for name, test := range map[string]struct{ content, expected string }{
		"no final line end":   {"host,zone\na,z\nb,y", plain},
		"byte order mark":     {"\ufeffhost,zone\r\na,z\r\nb,y\r\n", plain},
		"UTF-16 with tabs":    {utf16, plain},
		"CR line ends":        {"host,zone\ra,z\rb,y\r", plain},
		"semicolons":          {"Zone ;HOST;\n z; a;\ny;b;\n;;\n", plain},
		"quotes and spaces":   {"\"host\", \"zone\"\n\"a\", \"z\"\n\"b\", \"y\"\n", plain},
		"inch mark":           {"host,zone,note\na,z,19\" rack\nb,y,\"a, b\"\n", plain},
		"repeated header":     {"host,zone\na,z\n\ufeffhost,zone\nb,y\n", "2:a/z 4:b/y"},
		"rows above header":   {"sep=;\nHost;;\n\nhost;zone\na;z\n  \nb;y\n", "5:a/z 7:b/y"},
		"line break in quote": {"host,zone,note\na,z,\"one,\n\"\"two\"\"\"\nb,y\n", "2:a/z 4:b/y"},
	} {
		for _, blockBytes := range []int{1, 7, defaultBlockBytes} {
			rows, err := readRows(test.content, blockBytes)
			if actual := strings.Join(rows, " "); err != nil || actual != test.expected {
				t.Errorf("%s with blocks of %d bytes: got %q, %v; expected %q", name, blockBytes, actual, err, test.expected)
			}
		}
	}
}

func TestReaderNamesLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                             "hosts.csv:1: the file is empty",
		"a,z\nb,y\n":                   `hosts.csv:1: no header row has a "host" column`,
		"title\nhost,rack\n":           `hosts.csv:2: required column "zone" is missing`,
		"host,zone,Zone\n":             `hosts.csv:1: column "zone" appears 2 times`,
		"host,zone,capcity\n":          `hosts.csv:1: unknown column "capcity"; did you mean "capacity"?`,
		"host,zone,Capacity (%)\n":     `hosts.csv:1: unknown column "Capacity (%)"; name it "capacity"`,
		"host,zone\na,z\nb,y,x\n":      "hosts.csv:3: the row has 3 fields but the header has 2",
		"host,zone\na,z\n\"b,y\nc,x\n": `hosts.csv:3: extraneous or missing " in quoted-field`,
	} {
		if _, err := readRows(content, 8); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("content %q: got %v; expected %q", content, err, expected)
		}
	}
}

func TestParseNumber(t *testing.T) {
	for field, expected := range map[string]string{
		"0.25": "0.25 false", ".5": "0.5 false", "2.5E-1": "0.25 false", "12,5 %": "12.5 true", "0,125": "0.125 false",
		"12,345.5": "12345.5 false", "12.345,5": "12345.5 false", "12\u00a0345,5": "12345.5 false", "1,23.5": "not a finite",
		"1,500": "1.5 false", "1,000": "ambiguous", "NaN": "not a finite", "inf": "not a finite", "1.2.3": "not a finite", "": "not a finite",
	} {
		value, isPercent, err := ParseNumber("capacity", []byte(field), 1000)
		if actual := fmt.Sprint(value, isPercent, err); !strings.Contains(actual, expected) {
			t.Errorf("ParseNumber(%q) = %s; expected %s", field, actual, expected)
		}
	}
}

func TestParseName(t *testing.T) {
	for field, expected := range map[string]string{
		"007": "007", "cafe\u0301": "caf\u00e9", "caf\xe9": "not valid UTF-8", "a\x00": "control character", strings.Repeat("a", 300): "longer than",
	} {
		name, err := ParseName("host", []byte(field))
		if name != expected && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("ParseName(%q) = %q, %v; expected %q", field, name, err, expected)
		}
	}
}

func FuzzBlockSizeDoesNotChangeRecords(f *testing.F) {
	f.Add("a,z\r\n\"b\n\",y\rc,x", uint8(3))
	f.Add("a\"b\n\"", uint8(0))
	f.Fuzz(func(t *testing.T, body string, blockBytes uint8) {
		expected, expectedError := readRows("host,zone\n"+body, 1<<12+len(body))
		actual, err := readRows("host,zone\n"+body, 1+int(blockBytes))
		if (err == nil) != (expectedError == nil) || !slices.Equal(actual, expected) {
			t.Errorf("got %q, %v; with one block %q, %v", actual, err, expected, expectedError)
		}
	})
}

func FuzzPlainDecimalMatchesParseFloat(f *testing.F) {
	f.Add("0.1234")
	f.Fuzz(func(t *testing.T, text string) {
		actual, isPlain := parsePlainDecimal([]byte(text))
		if expected, err := strconv.ParseFloat(text, 64); isPlain && (err != nil || actual != expected) {
			t.Errorf("parsePlainDecimal(%q) = %v; ParseFloat gives %v, %v", text, actual, expected, err)
		}
	})
}
