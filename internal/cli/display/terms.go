// Package display formats the terms and signed documents that several commands print.
package display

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
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const languageFlag = "language"

func AddLanguageFlag(cmd *cobra.Command) {
	cmd.Flags().String(languageFlag, "", "show the terms in the language with this `tag`, if they have it (default: that of the locale)")
}

// GetLanguage returns --language, or else the locale, such as pt_BR.UTF-8, as a BCP 47 tag.
func GetLanguage(cmd *cobra.Command) string {
	tag, _, _ := strings.Cut(cmp.Or(command.GetFlag(cmd, languageFlag), os.Getenv("LC_ALL"), os.Getenv("LC_MESSAGES"), os.Getenv("LANG")), ".")
	return strings.ReplaceAll(tag, "_", "-")
}

type TermsRecord struct {
	// Version is 0 in a receipt, which does not prove it.
	Version uint32 `json:"version"`
	// Hash is empty at cluster version 1, where terms have no document.
	Hash string `json:"hash"`
	protocol.Scope
	Description     command.UserText    `json:"description"`
	Columns         []columnRecord      `json:"columns"`
	Declarations    []declarationRecord `json:"declarations"`
	Criteria        []command.UserText  `json:"criteria"`
	MinContributors uint32              `json:"min_contributors"`
	Privacy         *PrivacyRecord      `json:"privacy"`
	Texts           []textRecord        `json:"texts"`
	ModelGraph      *modelGraphRecord   `json:"model_graph,omitempty"`
	Samples         *samplesRecord      `json:"samples,omitempty"`

	decoded *protocol.Terms
}

type modelGraphRecord struct {
	Hash           string `json:"hash"`
	MemoryBytes    uint64 `json:"memory_bytes"`
	OperationCount uint64 `json:"operation_count"`
}

type columnRecord struct {
	Field string           `json:"field"`
	Name  command.UserText `json:"name"`
}

type declarationRecord struct {
	Names  []command.UserText `json:"names"`
	Type   string             `json:"type"`
	Unit   command.UserText   `json:"unit"`
	Values []command.UserText `json:"values"`
	// Range has the plausible minimum and maximum, or is empty.
	Range            []float64          `json:"range"`
	MissingValues    []command.UserText `json:"missing_values"`
	DecimalSeparator string             `json:"decimal_separator"`
	HasExactName     bool               `json:"exact_name"`
}

func newDeclarationRecord(group protocol.ColumnGroup) declarationRecord {
	convertTexts := func(texts []string) []command.UserText {
		return command.ConvertValues(texts, func(text string) command.UserText { return command.UserText(text) })
	}
	record := declarationRecord{
		Names: convertTexts(group.Names), Type: group.Type, Unit: command.UserText(group.Unit), Values: convertTexts(group.Values), Range: []float64{},
		MissingValues: convertTexts(group.MissingCodes), DecimalSeparator: group.DecimalSeparator, HasExactName: group.HasExactName,
	}
	if group.HasRange() {
		record.Range = []float64{group.Min, group.Max}
	}
	return record
}

type textRecord struct {
	Language     string           `json:"language"`
	Title        command.UserText `json:"title"`
	Description  command.UserText `json:"description"`
	PurposeLabel command.UserText `json:"purpose_label"`
	// FieldLabels has one element per field of the terms.
	FieldLabels []command.UserText `json:"field_labels"`
}

// ParseTermsRecord derives everything that it shows from the document that it hashes, if message has one.
func ParseTermsRecord(message *fedfencev1.Terms) (TermsRecord, error) {
	return ParseStudyTermsRecord(&fedfencev1.Study{Terms: message})
}

func ParseStudyTermsRecord(study *fedfencev1.Study) (TermsRecord, error) {
	terms, err := client.ParseStudyTerms(study)
	if err != nil {
		return TermsRecord{}, err
	}
	return newTermsRecord(terms, study.GetTerms().GetVersion(), client.ComputeStudyTermsHash(study)), nil
}

func newTermsRecord(terms *protocol.Terms, version uint32, hash protocol.Hash) TermsRecord {
	record := TermsRecord{
		Version: version, Scope: terms.GetScope(), Description: command.UserText(terms.Texts[0].Description), Columns: []columnRecord{},
		Criteria: command.ConvertValues(terms.Criteria, func(c protocol.Criterion) command.UserText {
			return command.UserText(c.Column + " " + c.Operator + " " + c.Value)
		}),
		MinContributors: terms.MinContributorCount, Privacy: NewPrivacyRecord(terms.Privacy), decoded: terms,
	}
	if hash != (protocol.Hash{}) {
		record.Hash = hex.EncodeToString(hash[:])
	}
	if graph := terms.ModelGraph; graph != (protocol.ModelGraph{}) {
		record.ModelGraph = &modelGraphRecord{hex.EncodeToString(graph.Hash[:]), graph.MemoryBytes, graph.OperationCount}
	}
	record.Samples = newSamplesRecord(terms.Samples)
	for _, field := range terms.Fields {
		for _, column := range field.Columns {
			record.Columns = append(record.Columns, columnRecord{field.Name, command.UserText(column)})
		}
	}
	record.Declarations = command.ConvertValues(terms.GroupColumns(), newDeclarationRecord)
	record.Texts = command.ConvertValues(terms.Texts, record.newTextRecord)
	return record
}

func (t TermsRecord) newTextRecord(text protocol.Text) textRecord {
	return textRecord{
		Language: text.Language, Title: command.UserText(text.Title), Description: command.UserText(text.Description), PurposeLabel: command.UserText(cmp.Or(text.PurposeLabel, t.Purpose)),
		FieldLabels: command.ConvertValues(t.Fields, func(name string) command.UserText { return command.UserText(cmp.Or(text.FieldLabels[name], name)) }),
	}
}

// PrintText prints the terms with their text in language, or else with the original one.
func (t TermsRecord) PrintText(writer io.Writer, language string) {
	t.printConditions(writer)
	if len(t.Texts) > 1 {
		fmt.Fprintf(writer, "Languages:\t%s (select one with --language)\n", command.JoinValues(command.ConvertValues(t.Texts, func(text textRecord) string { return text.Language })))
	}
	t.printWording(writer, t.newTextRecord(t.decoded.SelectText(language)))
}

// PrintAllLanguages prints everything that a reviewer approves.
func (t TermsRecord) PrintAllLanguages(writer io.Writer) {
	t.printConditions(writer)
	for _, text := range t.Texts {
		if len(t.Texts) > 1 {
			fmt.Fprintf(writer, "\nLanguage:\t%s\n", text.Language)
		}
		t.printWording(writer, text)
	}
}

// printConditions prints what is the same in every language.
func (t TermsRecord) printConditions(writer io.Writer) {
	if t.Version > 0 {
		fmt.Fprintf(writer, "Terms version:\t%d\n", t.Version)
	}
	if t.Hash != "" {
		fmt.Fprintf(writer, "Terms hash:\t%s\n", t.Hash)
	}
	fmt.Fprintf(writer, "Compensation:\t%s per included update\nContributors:\tat least %d in each model version\n", command.FormatMoney(t.Compensation, t.Currency), t.MinContributors)
	t.Privacy.printText(writer)
	if t.ModelGraph != nil {
		fmt.Fprintf(writer, "Model graph:\t%s\n", t.decoded.ModelGraph)
	}
	if len(t.Criteria) > 0 {
		fmt.Fprintf(writer, "Eligibility:\t%s. Taking part reveals that this holds.\n", command.JoinValues(t.Criteria))
	}
	printSamples(writer, t.decoded.Samples)
	for _, group := range t.decoded.GroupColumns() {
		fmt.Fprintf(writer, "Column:\t%s: %s\n", formatColumns(group.Names), command.UserText(protocol.FormatDeclaration(group.Column)))
		if group.Type == cells.TypeText && slices.ContainsFunc(t.decoded.Criteria, func(c protocol.Criterion) bool { return c.Operator == "!=" && slices.Contains(group.Names, c.Column) }) {
			fmt.Fprintln(writer, "\tIts values are not listed, so != excludes similar spellings, and no synonym.")
		}
	}
}

// printWording adds the enforced identifier or columns to each label, which is only the researcher's description of them.
func (t TermsRecord) printWording(writer io.Writer, text textRecord) {
	fmt.Fprintf(writer, "Title:\t%s\nPurpose:\t%s\n", text.Title, formatLabel(text.PurposeLabel, command.UserText(t.Purpose)))
	for i, name := range t.Fields {
		field, _ := t.decoded.FindField(name)
		fmt.Fprintf(writer, "Data field:\t%s\n", formatLabel(text.FieldLabels[i], cmp.Or(formatColumns(field.Columns), "any columns that the model assigns to "+command.UserText(name))))
	}
	fmt.Fprintln(writer, "Description:")
	text.Description.PrintQuoted(writer)
}

// formatColumns abbreviates sorted columns that differ only in a number from 0 or from 1, such as the samples of a signal.
func formatColumns(columns []string) command.UserText {
	const minRangeLength = 5
	if len(columns) < minRangeLength {
		return command.JoinValues(columns)
	}
	prefix, firstNumber := strings.TrimSuffix(columns[0], "0"), 0
	if prefix == columns[0] {
		prefix, firstNumber = strings.TrimSuffix(prefix, "1"), 1
	}
	for i := range columns {
		if _, found := slices.BinarySearch(columns, prefix+strconv.Itoa(firstNumber+i)); !found {
			return command.JoinValues(columns)
		}
	}
	return command.UserText(fmt.Sprintf("%s to %s%d", columns[0], prefix, firstNumber+len(columns)-1))
}

func formatLabel(label, identifier command.UserText) command.UserText {
	if label == identifier {
		return label
	}
	return label + " (" + identifier + ")"
}

type ChangeRecord struct {
	Key  command.UserText        `json:"key"`
	Old  command.UserText        `json:"old"`
	New  command.UserText        `json:"new"`
	Kind protocol.DifferenceKind `json:"kind"`
}

func ListChanges(previous, next TermsRecord) []ChangeRecord {
	return command.ConvertValues(protocol.ListDifferences(previous.decoded, next.decoded), func(d protocol.Difference) ChangeRecord {
		if strings.HasPrefix(d.Key, "privacy.") {
			d.Old, d.New = d.Old+" ("+previous.Privacy.formatLimits()+")", d.New+" ("+next.Privacy.formatLimits()+")"
		}
		if d.Key == "compensation" {
			d.Old, d.New = command.FormatMoney(previous.Compensation, previous.Currency), command.FormatMoney(next.Compensation, next.Currency)
		}
		return ChangeRecord{command.UserText(d.Key), command.UserText(d.Old), command.UserText(d.New), d.Kind}
	})
}

// RequiresSignature reports whether mandates that cover previous stop covering next.
func RequiresSignature(previous, next TermsRecord, isEditorial bool) bool {
	return !protocol.KeepsConsent(previous.decoded, next.decoded, isEditorial)
}

func PrintChanges(writer io.Writer, changes []ChangeRecord) {
	for _, change := range changes {
		fmt.Fprintf(writer, "  %s (%s)\n    old: %s\n    new: %s\n", change.Key, change.Kind, change.Old, change.New)
	}
}

func FormatReviewState(state fedfencev1.ReviewState) string {
	if state == fedfencev1.ReviewState_REVIEW_STATE_UNSPECIFIED {
		return "unreviewed"
	}
	return command.FormatEnum(state, "REVIEW_STATE_")
}
