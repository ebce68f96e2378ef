package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const languageFlag = "language"

func addLanguageFlag(cmd *cobra.Command) {
	cmd.Flags().String(languageFlag, "", "show the terms in the language with this `tag`, if they have it (default: that of the locale)")
}

// getLanguage returns --language, or else the locale, such as pt_BR.UTF-8, as a BCP 47 tag.
func getLanguage(cmd *cobra.Command) string {
	tag, _, _ := strings.Cut(cmp.Or(getFlag(cmd, languageFlag), os.Getenv("LC_ALL"), os.Getenv("LC_MESSAGES"), os.Getenv("LANG")), ".")
	return strings.ReplaceAll(tag, "_", "-")
}

type termsRecord struct {
	// Version is 0 in a receipt, which does not prove it.
	Version uint32 `json:"version"`
	// Hash is empty at cluster version 1, where terms have no document.
	Hash string `json:"hash"`
	protocol.Scope
	Description     userText       `json:"description"`
	Columns         []columnRecord `json:"columns"`
	Criteria        []userText     `json:"criteria"`
	MinContributors uint32         `json:"min_contributors"`
	Privacy         *privacyRecord `json:"privacy"`
	Texts           []textRecord   `json:"texts"`

	decoded *protocol.Terms
}

type columnRecord struct {
	Field string   `json:"field"`
	Name  userText `json:"name"`
}

type textRecord struct {
	Language     string   `json:"language"`
	Title        userText `json:"title"`
	Description  userText `json:"description"`
	PurposeLabel userText `json:"purpose_label"`
	// FieldLabels has one element per field of the terms.
	FieldLabels []userText `json:"field_labels"`
}

// parseTermsRecord derives everything that it shows from the document that it hashes, if message has one.
func parseTermsRecord(message *fedfencev1.Terms) (termsRecord, error) {
	return parseStudyTermsRecord(&fedfencev1.Study{Terms: message})
}

func parseStudyTermsRecord(study *fedfencev1.Study) (termsRecord, error) {
	terms, err := client.ParseStudyTerms(study)
	if err != nil {
		return termsRecord{}, err
	}
	return newTermsRecord(terms, study.GetTerms().GetVersion(), client.ComputeStudyTermsHash(study)), nil
}

func newTermsRecord(terms *protocol.Terms, version uint32, hash protocol.Hash) termsRecord {
	record := termsRecord{
		Version: version, Scope: terms.GetScope(), Description: userText(terms.Texts[0].Description), Columns: []columnRecord{},
		Criteria:        convertValues(terms.Criteria, func(c protocol.Criterion) userText { return userText(c.Column + " " + c.Operator + " " + c.Value) }),
		MinContributors: terms.MinContributorCount, Privacy: newPrivacyRecord(terms.Privacy), decoded: terms,
	}
	if hash != (protocol.Hash{}) {
		record.Hash = hex.EncodeToString(hash[:])
	}
	for _, field := range terms.Fields {
		for _, column := range field.Columns {
			record.Columns = append(record.Columns, columnRecord{field.Name, userText(column)})
		}
	}
	record.Texts = convertValues(terms.Texts, record.newTextRecord)
	return record
}

func (t termsRecord) newTextRecord(text protocol.Text) textRecord {
	return textRecord{
		Language: text.Language, Title: userText(text.Title), Description: userText(text.Description), PurposeLabel: userText(cmp.Or(text.PurposeLabel, t.Purpose)),
		FieldLabels: convertValues(t.Fields, func(name string) userText { return userText(cmp.Or(text.FieldLabels[name], name)) }),
	}
}

// printText prints the terms with their text in language, or else with the original one.
func (t termsRecord) printText(writer io.Writer, language string) {
	t.printConditions(writer)
	if len(t.Texts) > 1 {
		fmt.Fprintf(writer, "Languages:\t%s (select one with --language)\n", joinValues(convertValues(t.Texts, func(text textRecord) string { return text.Language })))
	}
	t.printWording(writer, t.newTextRecord(t.decoded.SelectText(language)))
}

// printAllLanguages prints everything that a reviewer approves.
func (t termsRecord) printAllLanguages(writer io.Writer) {
	t.printConditions(writer)
	for _, text := range t.Texts {
		if len(t.Texts) > 1 {
			fmt.Fprintf(writer, "\nLanguage:\t%s\n", text.Language)
		}
		t.printWording(writer, text)
	}
}

// printConditions prints what is the same in every language.
func (t termsRecord) printConditions(writer io.Writer) {
	if t.Version > 0 {
		fmt.Fprintf(writer, "Terms version:\t%d\n", t.Version)
	}
	if t.Hash != "" {
		fmt.Fprintf(writer, "Terms hash:\t%s\n", t.Hash)
	}
	fmt.Fprintf(writer, "Compensation:\t%s per included update\nContributors:\tat least %d in each model version\n", formatMoney(t.Compensation, t.Currency), t.MinContributors)
	t.Privacy.printText(writer)
	if len(t.Criteria) > 0 {
		fmt.Fprintf(writer, "Eligibility:\t%s. Taking part reveals that this holds.\n", joinValues(t.Criteria))
	}
}

// printWording adds the enforced identifier or columns to each label, which is only the researcher's description of them.
func (t termsRecord) printWording(writer io.Writer, text textRecord) {
	fmt.Fprintf(writer, "Title:\t%s\nPurpose:\t%s\n", text.Title, formatLabel(text.PurposeLabel, userText(t.Purpose)))
	for i, name := range t.Fields {
		field, _ := t.decoded.FindField(name)
		fmt.Fprintf(writer, "Data field:\t%s\n", formatLabel(text.FieldLabels[i], cmp.Or(formatColumns(field.Columns), "any columns that the model assigns to "+userText(name))))
	}
	fmt.Fprintln(writer, "Description:")
	text.Description.printQuoted(writer)
}

// formatColumns abbreviates sorted columns that differ only in a number from 0 or from 1, such as the samples of a signal.
func formatColumns(columns []string) userText {
	const minRangeLength = 5
	if len(columns) < minRangeLength {
		return joinValues(columns)
	}
	prefix, firstNumber := strings.TrimSuffix(columns[0], "0"), 0
	if prefix == columns[0] {
		prefix, firstNumber = strings.TrimSuffix(prefix, "1"), 1
	}
	for i := range columns {
		if _, found := slices.BinarySearch(columns, prefix+strconv.Itoa(firstNumber+i)); !found {
			return joinValues(columns)
		}
	}
	return userText(fmt.Sprintf("%s to %s%d", columns[0], prefix, firstNumber+len(columns)-1))
}

func formatLabel(label, identifier userText) userText {
	if label == identifier {
		return label
	}
	return label + " (" + identifier + ")"
}

type changeRecord struct {
	Key  userText                `json:"key"`
	Old  userText                `json:"old"`
	New  userText                `json:"new"`
	Kind protocol.DifferenceKind `json:"kind"`
}

func listChanges(previous, next termsRecord) []changeRecord {
	return convertValues(protocol.ListDifferences(previous.decoded, next.decoded), func(d protocol.Difference) changeRecord {
		if strings.HasPrefix(d.Key, "privacy.") {
			d.Old, d.New = d.Old+" ("+previous.Privacy.formatLimits()+")", d.New+" ("+next.Privacy.formatLimits()+")"
		}
		if d.Key == "compensation" {
			d.Old, d.New = formatMoney(previous.Compensation, previous.Currency), formatMoney(next.Compensation, next.Currency)
		}
		return changeRecord{userText(d.Key), userText(d.Old), userText(d.New), d.Kind}
	})
}

func printChanges(writer io.Writer, changes []changeRecord) {
	for _, change := range changes {
		fmt.Fprintf(writer, "  %s (%s)\n    old: %s\n    new: %s\n", change.Key, change.Kind, change.Old, change.New)
	}
}
