// Verifies a Lemark receipt with Go's checksum database packages and no Lemark code.
//
// Usage: verify_receipt RECEIPT ORIGIN VERIFIER_KEY...
//
// The verifier keys are those of all voters of the configuration that the receipt names.
package main

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

// openCertificate returns the lines of the checkpoint, if a majority of verifierKeys signed it.
func openCertificate(signedNote string, verifierKeys []string) ([]string, error) {
	verifiers := make([]note.Verifier, len(verifierKeys))
	for index, key := range verifierKeys {
		var err error
		if verifiers[index], err = note.NewVerifier(key); err != nil {
			return nil, err
		}
	}
	// Open lists each known key at most once in Sigs.
	opened, err := note.Open([]byte(signedNote), note.VerifierList(verifiers...))
	if err != nil {
		return nil, err
	}
	if 2*len(opened.Sigs) <= len(verifierKeys) {
		return nil, fmt.Errorf("%d of %d voters are not a majority", len(opened.Sigs), len(verifierKeys))
	}
	return strings.Split(opened.Text, "\n"), nil
}

// checkInclusion checks the proof lines of a receipt, from "extra" on, against the checkpoint's lines.
func checkInclusion(proofLines []string, checkpointLines []string) error {
	leaf, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(proofLines[0], "extra "))
	if err != nil {
		return err
	}
	leafIndex, err := strconv.ParseInt(strings.TrimPrefix(proofLines[1], "index "), 10, 64)
	if err != nil {
		return err
	}
	proof := make(tlog.RecordProof, len(proofLines)-2)
	for index, line := range proofLines[2:] {
		if proof[index], err = tlog.ParseHash(line); err != nil {
			return err
		}
	}
	treeSize, err := strconv.ParseInt(checkpointLines[1], 10, 64)
	if err != nil {
		return err
	}
	root, err := tlog.ParseHash(checkpointLines[2])
	if err != nil {
		return err
	}
	return tlog.CheckRecord(proof, treeSize, root, leafIndex, tlog.RecordHash(leaf))
}

func verifyReceiptFile(path string, origin string, verifierKeys []string) error {
	receipt, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	proofText, signedNote, _ := strings.Cut(string(receipt), "\n\n")
	lines := strings.Split(proofText, "\n")
	if len(lines) < 3 || lines[0] != "c2sp.org/tlog-proof@v1" {
		return errors.New("the file is not a tlog-proof")
	}
	checkpointLines, err := openCertificate(signedNote, verifierKeys)
	if err != nil {
		return err
	}
	if len(checkpointLines) < 3 || checkpointLines[0] != origin {
		return fmt.Errorf("the note is not a checkpoint of origin %s", origin)
	}
	return checkInclusion(lines[1:], checkpointLines)
}

func main() {
	if len(os.Args) < 4 {
		fmt.Fprintln(os.Stderr, "usage: verify_receipt RECEIPT ORIGIN VERIFIER_KEY...")
		os.Exit(2)
	}
	if err := verifyReceiptFile(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		fmt.Fprintln(os.Stderr, "invalid receipt:", err)
		os.Exit(1)
	}
	fmt.Println("valid receipt")
}
