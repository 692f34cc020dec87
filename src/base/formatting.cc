// Compiles the out-of-line part of fmt once. Debian has no static archive of it, and the
// header-only mode adds about four seconds to the compilation of every file.
#include <fmt/format-inl.h>

#include <locale>

template std::locale fmt::detail::locale_ref::get() const;
template char fmt::detail::decimal_point_impl(locale_ref);
template fmt::detail::thousands_sep_result<char> fmt::detail::thousands_sep_impl(locale_ref);
template fmt::detail::dragonbox::decimal_fp<float> fmt::detail::dragonbox::to_decimal(
    float) noexcept;
template fmt::detail::dragonbox::decimal_fp<double> fmt::detail::dragonbox::to_decimal(
    double) noexcept;
