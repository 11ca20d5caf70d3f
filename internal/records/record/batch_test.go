package record

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

func generateRows(seed uint64, count int) []Row {
	random := rand.New(rand.NewPCG(seed, 0))
	generateBytes := func() []byte {
		return SliceFrom(bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(3)*100), 0)
	}
	// Few distinct IDs, many of which collide in their last byte.
	generateID := func(id []byte) { id[0], id[len(id)-1] = byte(random.IntN(3)), byte(random.IntN(3)) }
	rows := make([]Row, count)
	for index := range rows {
		row := &rows[index]
		*row = Row{
			Position: Position{Offset: logpos.Offset(random.Uint64() >> random.IntN(64)), Ordinal: random.Uint32(), Partition: random.Uint32N(3) << 30},
			Time:     random.Uint64() >> random.IntN(64), Duration: random.Uint64() >> random.IntN(64),
			Kind: random.Int32N(5) - 1, Status: random.Int32N(4) - 1, Signal: StoredSignals[random.IntN(len(StoredSignals))],
			Resource: generateBytes(), Scope: generateBytes(), Name: generateBytes(),
			Attributes: generateBytes(), Body: generateBytes(), Rest: generateBytes(),
		}
		for range random.IntN(3) {
			row.Owners = append(row.Owners, Owner{SubjectDigest{15: byte(random.IntN(2))}, KeyID(random.Uint32N(2) << 31)})
		}
		generateID(row.TraceID[:])
		generateID(row.SpanID[:])
		generateID(row.ParentSpanID[:])
	}
	return rows
}

func checkRows(t *testing.T, actual []Row, err error, expected []Row) {
	t.Helper()
	if err != nil || !slices.EqualFunc(actual, expected, func(first, second Row) bool { return reflect.DeepEqual(first, second) }) {
		t.Fatalf("%d rows with error %v differ from the %d expected", len(actual), err, len(expected))
	}
}

func TestBatchRoundTrip(t *testing.T) {
	var batch Batch
	// 10,000 rows need several blocks.
	for seed, count := range []int{0, 1, 2, 10_000, 100} {
		rows := generateRows(uint64(seed), count)
		encoded := AppendPositionedBatch([]byte("prefix"), rows)[len("prefix"):]
		err := DecodePositionedBatch(&batch, encoded)
		clear(encoded)
		checkRows(t, batch.Rows, err, rows)

		err = DecodeBatch(&batch, AppendBatch(nil, rows))
		for index := range rows {
			rows[index].Position = Position{}
		}
		checkRows(t, batch.Rows, err, rows)
	}
}

func TestBatchFormatIsStable(t *testing.T) {
	const golden = "01000323d00f0a01000000000000000000000000000002030000000000000401000204020a02044200b101e801c32702010100087265736f75726365000573636f7065046e616d653c6b6579bd0027b0ed1a000200000004626f64790472657374db26020101013d1630ac7f7c4b"
	first := Row{
		Signal: Traces, Time: 1000, Duration: 5, TraceID: [16]byte{1, 15: 2}, SpanID: [8]byte{3, 7: 4}, Kind: 2, Status: 1,
		Resource: []byte("resource"), Scope: []byte("scope"), Name: []byte("name"), Attributes: bytes.Repeat([]byte("key"), 20),
	}
	second := Row{Signal: Logs, Time: 999, TraceID: first.TraceID, ParentSpanID: first.SpanID, Scope: first.Scope, Body: []byte("body"), Rest: []byte("rest")}
	encoded, _ := hex.DecodeString(golden)
	var batch Batch
	if err := DecodeBatch(&batch, encoded); err != nil {
		t.Fatalf("DecodeBatch: %v; the current encoding is %x", err, AppendBatch(nil, []Row{first, second, first}))
	}
	checkRows(t, batch.Rows, nil, []Row{first, second, first})
}

func TestBatchWritesSharedValuesOnce(t *testing.T) {
	var resources [2][]byte
	for index := range resources {
		resources[index] = make([]byte, 100_000)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(resources[index])
	}
	rows := make([]Row, 100)
	for index := range rows {
		rows[index] = Row{Resource: slices.Clone(resources[index%2]), Name: resources[0]}
	}
	var batch Batch
	err := DecodeBatch(&batch, AppendBatch(nil, rows))
	if checkRows(t, batch.Rows, err, rows); len(batch.Buffer) > 301_000 {
		t.Fatalf("the content has %d bytes, expected three values of 100,000", len(batch.Buffer))
	}
}

func TestDamagedBatchIsRejected(t *testing.T) {
	encoded := AppendBatch(nil, generateRows(1, 10))
	inputs := [][]byte{AppendPositionedBatch(nil, nil)}
	for offset := range encoded {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 0x10
		inputs = append(inputs, damaged, encoded[:offset])
	}
	for _, input := range inputs {
		batch := Batch{Rows: make([]Row, 1)}
		if err := DecodeBatch(&batch, input); !errors.Is(err, ErrCorruptBatch) || len(batch.Rows) > 0 {
			t.Fatalf("DecodeBatch(%x) yields %d rows and error %v", input, len(batch.Rows), err)
		}
	}
}

func TestCloneSharesNoMemory(t *testing.T) {
	rows, expected := generateRows(1, 20), generateRows(1, 20)
	for index, row := range rows {
		row.Subjects, expected[index].Subjects = []SubjectDigest{{1}}, []SubjectDigest{{1}}
		rows[index] = row.Clone()
		clear(row.Subjects)
		clear(row.Owners)
		for _, field := range [][]byte{row.Resource, row.Scope, row.Name, row.Attributes, row.Body, row.Rest} {
			clear(field)
		}
	}
	checkRows(t, rows, nil, expected)
}

func FuzzDecodeBatch(f *testing.F) {
	for count := range 5 {
		encoded := AppendPositionedBatch(nil, generateRows(1, count))
		f.Add(encoded[:len(encoded)-codec.ChecksumBytes])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch, second Batch
		if DecodePositionedBatch(&batch, binary.LittleEndian.AppendUint32(slices.Clip(data), codec.ComputeChecksum(data))) == nil {
			err := DecodePositionedBatch(&second, AppendPositionedBatch(nil, batch.Rows))
			checkRows(t, second.Rows, err, batch.Rows)
		}
	})
}
