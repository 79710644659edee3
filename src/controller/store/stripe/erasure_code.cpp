#include "controller/store/stripe/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

constexpr size_t coefficient_table_bytes = 32;
constexpr Duration page_coding_cost = 200ns;

using Matrix = std::array<uint8_t, max_column_count * max_data_width>;

// Returns a row of `width` coefficients for each column.
Matrix make_generator_matrix(size_t width) {
  CHECK(width >= 1 && width <= max_data_width);
  Matrix matrix{};
  gf_gen_rs_matrix(matrix.data(), static_cast<int>(width + max_parity_count),
                   static_cast<int>(width));
  return matrix;
}

// Sets each output to the sum of the inputs, weighted with its row of `coefficients`.
void multiply_columns(uint8_t* coefficients, std::span<const Bytes> inputs,
                      std::span<const MutableBytes> outputs) {
  const size_t length_bytes = outputs[0].size();
  // ISA-L does not declare its inputs const.
  const auto to_pointer = [length_bytes](Bytes column) {
    CHECK_EQ(column.size(), length_bytes);
    return const_cast<uint8_t*>(reinterpret_cast<const uint8_t*>(column.data()));
  };
  std::array<uint8_t*, max_data_width> input_pointers{};
  std::array<uint8_t*, max_parity_count> output_pointers{};
  std::ranges::transform(inputs, input_pointers.begin(), to_pointer);
  std::ranges::transform(outputs, output_pointers.begin(), to_pointer);
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  std::array<uint8_t, coefficient_table_bytes * max_data_width * max_parity_count> tables;
  ec_init_tables(input_count, output_count, coefficients, tables.data());
  ec_encode_data(static_cast<int>(length_bytes), input_count, output_count, tables.data(),
                 input_pointers.data(), output_pointers.data());
  charge_work(page_coding_cost * divide_round_up(inputs.size() * length_bytes, page_bytes));
}

}  // namespace

void compute_parity(std::span<const Bytes> data, MutableBytes parity_p, MutableBytes parity_q) {
  Matrix matrix = make_generator_matrix(data.size());
  multiply_columns(&matrix[data.size() * data.size()], data, std::array{parity_p, parity_q});
}

void reconstruct_column(std::span<const Bytes> columns, ColumnSet missing, uint32_t column_index,
                        MutableBytes output) {
  CHECK(missing.count() <= max_parity_count && missing[column_index]);
  const size_t width = columns.size() - max_parity_count;
  const Matrix generator = make_generator_matrix(width);
  Matrix input_rows{};
  std::array<Bytes, max_data_width> inputs;
  for (size_t column = 0, input_count = 0; input_count < width; ++column) {
    if (!missing[column]) {
      std::copy_n(&generator[column * width], width, &input_rows[input_count * width]);
      inputs[input_count++] = columns[column];
    }
  }
  Matrix inverse{};
  CHECK(gf_invert_matrix(input_rows.data(), inverse.data(), static_cast<int>(width)) == 0);
  // The inverse gives the data from the inputs, and the generator's row the column from the data.
  std::array<uint8_t, max_data_width> coefficients{};
  for (size_t input = 0; input < width; ++input) {
    for (size_t data = 0; data < width; ++data) {
      coefficients[input] ^=
          gf_mul(generator[column_index * width + data], inverse[data * width + input]);
    }
  }
  multiply_columns(coefficients.data(), std::span(inputs).first(width), std::array{output});
}

}  // namespace dyad
