# docs/reference/export.md takes this study to a model card. Both tables hold synthetic rows.
name: readmission
title: Predicting readmission within 30 days

terms:
  purpose: readmission_research
  currency: EUR
  description: Your device trains a model of readmission on your age, your last stay and whether you smoke.
  privacy: {epsilon: 4, max_contributions: 12}
  columns:
    age: {unit: a, range: [18, 110]}
    stay_days: {unit: d, range: [0, 365], missing_values: [99]}
    smoker: {values: [never, former, current], missing_values: [refused]}

schedule:
  round_duration: 5s
  version_limit: 8

cohort_size: 1000

model:
  architecture: logistic
  sample_data: patients.csv
  label: readmitted
  holdout: 0.25 # Only the evaluation reads this share of the rows.
  missing_values: {stay_days: [99], smoker: [refused]}
  fields:
    demographics: [age]
    admissions: [stay_days, readmitted]
    habits: [smoker]
