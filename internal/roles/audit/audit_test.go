package audit

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestEventsArePagedNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, mux := NewClient(controltest.Start(t, simnet.New(1), RegisterService)), api.NewMux(api.Config{Dev: true})
		client.Register(mux)
		for index := range 7 {
			event := Event{Action: []Action{ActionErase, ActionDownload}[index%2], Caller: "caller", Target: strconv.Itoa(index % 3)}
			if err := client.Record(t.Context(), event); err != nil {
				t.Fatal(err)
			}
		}
		get := func(query string) *httptest.ResponseRecorder {
			recorder := httptest.NewRecorder()
			mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost/api/v1/audit?"+query, nil))
			return recorder
		}
		for query, expected := range map[string][]uint64{
			"":                               {7, 6, 5, 4, 3, 2, 1},
			"limit=3":                        {7, 6, 5, 4, 3, 2, 1},
			"limit=2&action=export.download": {6, 4, 2},
			"limit=1&target=0":               {7, 4, 1},
			"action=node.attest":             nil,
		} {
			var sequences []uint64
			for cursor := new(""); cursor != nil; {
				var page struct {
					Events     []Event `json:"events"`
					NextCursor *string `json:"next_cursor"`
				}
				if err := json.Unmarshal(get(query+"&cursor="+*cursor).Body.Bytes(), &page); err != nil || page.Events == nil {
					t.Fatalf("query %q returned %+v and error %v, expected a list", query, page, err)
				}
				for _, event := range page.Events {
					if event.Time.IsZero() || event.Caller != "caller" {
						t.Errorf("event %+v lacks its time or caller", event)
					}
					sequences = append(sequences, event.Sequence)
				}
				cursor = page.NextCursor
			}
			if !slices.Equal(sequences, expected) {
				t.Errorf("query %q listed %v, expected %v", query, sequences, expected)
			}
		}
		for _, query := range []string{"limit=0", "limit=1001", "cursor=x"} {
			if code := get(query).Code; code != http.StatusBadRequest {
				t.Errorf("query %q has status %d, expected 400", query, code)
			}
		}
	})
}

func TestRecordFailsWithoutController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		client := NewClient(controltest.Start(t, network, RegisterService))
		network.Isolate(controltest.ControllerHost)
		if err := client.Record(t.Context(), Event{Action: ActionDownload}); !status.Is(err, status.Unavailable) {
			t.Fatalf("Record() = %v, expected code unavailable", err)
		}
	})
}
