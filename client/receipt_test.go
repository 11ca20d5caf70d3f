package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestReceiptVerifiesAfterAFormatterUnescapesIt(t *testing.T) {
	const reference = "Legal & Privacy <EU>"
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	message, err := json.Marshal(client.Receipt{Version: client.ReceiptVersion, Reference: reference})
	require.NoError(t, err)
	formatted := strings.NewReplacer(`\u0026`, "&", `\u003c`, "<", `\u003e`, ">").Replace(string(message))
	signed := client.SignedReceipt{
		Receipt:    []byte(formatted),
		ReceiptKey: client.ReceiptKey{Algorithm: client.ReceiptAlgorithm, PublicKey: publicKey},
		Signature:  ed25519.Sign(privateKey, message),
	}
	if receipt, err := signed.Verify(publicKey); err != nil || receipt.Reference != reference {
		t.Fatalf("Verify() = %+v, %v, expected the reference %q", receipt, err, reference)
	}
	signed.Receipt = []byte(strings.Replace(formatted, "<", ">", 1))
	if _, err := signed.Verify(publicKey); err == nil {
		t.Error("a receipt with a changed reference is valid")
	}
}
